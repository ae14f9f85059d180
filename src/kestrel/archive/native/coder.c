/* Dictionary coding: numbers the distinct values of a text column, over many batches. */
#include "kernels.h"

#define ABSENT UINT32_MAX

typedef struct {
    Key key;
    uint32_t number; /* From 1. A free slot has 0. */
} Slot;

typedef struct {
    PyObject_HEAD
    Slot *slots;
    unsigned bits;
    uint32_t count;
    Buffer data, bounds;
} Coder;

static ALWAYS_INLINE Slot *home_of(const Coder *self, Key key) {
    return self->slots + place_of(key, self->bits);
}

static ALWAYS_INLINE Slot *slot_of(const Coder *self, Key key) {
    Slot *slot = home_of(self, key);
    while (!keys_equal(slot->key, key) && slot->number)
        slot = slot + 1 < self->slots + ((size_t)1 << self->bits) ? slot + 1 : self->slots;
    return slot;
}

static bool grow(Coder *self) {
    Slot *old = self->slots, *slots = calloc((size_t)4 << self->bits, sizeof(Slot));
    if (!slots) return PyErr_NoMemory();
    size_t size = old ? (size_t)1 << self->bits : 0;
    self->slots = slots, self->bits += 2;
    for (size_t i = 0; i < size; i++)
        if (old[i].number) *slot_of(self, old[i].key) = old[i];
    free(old);
    return true;
}

static bool add_bound(Coder *self) {
    uint32_t bound = (uint32_t)self->data.size;
    if (self->data.size > INT32_MAX) return PyErr_Format(PyExc_OverflowError, "a text column must be under 2 GiB");
    return buffer_append(&self->bounds, &bound, sizeof bound);
}

/* 0 on failure. */
static __attribute__((noinline)) uint32_t add_value(Coder *self, Key key, Slice text) {
    /* A collision costs a mispredicted branch, so a table is kept sparse while that takes little memory. */
    if (self->count >= (size_t)1 << (self->bits - (self->bits < 16 ? 4 : 1)) && !grow(self)) return 0;
    if (!buffer_append(&self->data, text.at, text.size) || !add_bound(self)) return 0;
    *slot_of(self, key) = (Slot){key, ++self->count};
    return self->count;
}

/* Keys are made a block ahead, so that the misses of their slots overlap. */
static bool code_all(Coder *self, const Text text, uint32_t *restrict codes) {
    enum { BLOCK = 64 };
    for (size_t first = 0; first < text.records; first += BLOCK) {
        Key keys[BLOCK];
        size_t size = Py_MIN(BLOCK, text.records - first);
        for (size_t i = 0; i < size; i++) {
            Slice value = text_at(&text, first + i);
            keys[i] = value.size ? key_for(value, text.data.at + text.data.size) : (Key){0};
            __builtin_prefetch(home_of(self, keys[i]));
        }
        for (size_t i = 0; i < size; i++) {
            uint32_t number = keys[i].high ? slot_of(self, keys[i])->number : 0;
            if (!number && keys[i].high && !(number = add_value(self, keys[i], text_at(&text, first + i))))
                return false;
            codes[first + i] = number - 1;
        }
    }
    return true;
}

static PyObject *coder_add(Coder *self, PyObject *args) {
    PyObject *source, *output, *by_value = Py_False;
    if (!PyArg_ParseTuple(args, "OO|O", &source, &output, &by_value)) return NULL;
    SCOPED_VIEWS(views);
    Text text = view_text(&views, source);
    uint32_t *codes = view_output(&views, output, text.records * sizeof *codes);
    SCOPED_BUFFER numbers = {0}; /* Of the values, each looked up once. The one past the last is absent. */
    Text values = {text.data, text.bounds, NULL, text.stride, text.values, text.values + 1};
    if (views.failed) return NULL;
    if (by_value != Py_True) return code_all(self, text, codes) ? Py_NewRef(Py_None) : NULL;
    if (!buffer_reserve(&numbers, values.records * 4) || !code_all(self, values, (uint32_t *)numbers.at)) return NULL;
    for (size_t i = 0; i < text.records; i++) codes[i] = ((uint32_t *)numbers.at)[text_code(&text, i)];
    Py_RETURN_NONE;
}

static PyObject *coder_values(Coder *self, PyObject *unused) {
    return Py_BuildValue("INN", self->count, buffer_to_bytes(&self->bounds), buffer_to_bytes(&self->data));
}

static PyObject *coder_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    SCOPED_OBJECT *self = type->tp_alloc(type, 0);
    if (self) ((Coder *)self)->bits = 4;
    return self && grow((Coder *)self) && add_bound((Coder *)self) ? Py_NewRef(self) : NULL;
}

static void coder_dealloc(Coder *self) {
    free(self->slots);
    buffer_free(&self->data);
    buffer_free(&self->bounds);
    Py_TYPE(self)->tp_free(self);
}

static PyMethodDef methods[] = {
    METHOD("add", coder_add, METH_VARARGS), METHOD("values", coder_values, METH_NOARGS), {0},
};

PyTypeObject CoderType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "kestrel.archive._kernels.Coder",
    .tp_basicsize = sizeof(Coder),
    .tp_flags = Py_TPFLAGS_DEFAULT,
    .tp_new = coder_new,
    .tp_dealloc = (destructor)coder_dealloc,
    .tp_methods = methods,
};
