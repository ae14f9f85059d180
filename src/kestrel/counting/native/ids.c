/* Remembers ids, and how many of them have not expired. */
#include "id_table.h"
#include "minutes.h"
#include "module.h"
#include "views.h"

typedef struct {
    PyObject_HEAD
    IdTable table;
    /* How many entries each minute has, and their sum. */
    Minutes minutes;
    size_t live;
    /* Another thread is marking, without the interpreter lock. */
    bool busy;
} IdSet;

static PyObject *ids_mark(IdSet *self, PyObject *args) {
    PyObject *key_array, *minute_array, *late_mask, *output;
    if (!PyArg_ParseTuple(args, "OOOO", &key_array, &minute_array, &late_mask, &output) || !check_idle(self->busy))
        return NULL;
    SCOPED_VIEWS(views);
    Slice keys = view_bytes(&views, key_array);
    size_t records = keys.size / sizeof(Key);
    const int64_t *minute = view_array(&views, minute_array, records * sizeof(int64_t));
    const uint8_t *late = late_mask == Py_None ? NULL : view_array(&views, late_mask, records);
    uint8_t *flags = view_output(&views, output, records);
    if (views.failed) return NULL;
    uint64_t newest = (uint64_t)self->table.newest;
    for (size_t i = 0; i < records; i++) newest = Py_MAX(newest, (uint64_t)minute[i]);
    if (newest >= END_OF_TIME) return PyErr_Format(PyExc_ValueError, "a minute is out of range");
    self->table.newest = (int32_t)newest;

    self->busy = true;
    PyThreadState *thread = unlock_if_long(records);
    bool marked = id_table_mark(&self->table, (const Key *)keys.at, minute, late, flags, records);
    relock(thread);
    self->busy = false;
    if (!marked) return PyErr_NoMemory();

    for (size_t start = 0, end = 0; start < records; start = end) {
        size_t added = 0, *entries;
        for (; end < records && minute[end] == minute[start]; flags[end++] &= ~ADDED) added += flags[end] >= ADDED;
        if (!added) continue;
        if (!(entries = minutes_state(&self->minutes, minute[start], sizeof *entries))) return NULL;
        *entries += added;
        self->live += added;
    }
    id_table_shrink(&self->table, self->live);
    Py_RETURN_NONE;
}

static PyObject *ids_forget(IdSet *self, PyObject *args) {
    long long until;
    if (!PyArg_ParseTuple(args, "L", &until) || !check_idle(self->busy)) return NULL;
    int32_t floor = self->table.floor = (int32_t)Py_MAX(self->table.floor, Py_MIN(until, END_OF_TIME));
    FOR_MINUTES(index, &self->minutes, 0, floor) self->live -= *(size_t *)minutes_at(&self->minutes, index).state;
    minutes_forget(&self->minutes, floor, NULL);
    id_table_shrink(&self->table, self->live);
    Py_RETURN_NONE;
}

static PyObject *ids_remembered(IdSet *self, PyObject *unused) { return PyLong_FromSize_t(self->live); }

static PyObject *ids_memory_bytes(IdSet *self, PyObject *unused) {
    return check_idle(self->busy) ? PyLong_FromSize_t(sizeof *self + id_table_bytes(&self->table)) : NULL;
}

static PyObject *ids_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    int window, span;
    if (!PyArg_ParseTuple(args, "ii", &window, &span)) return NULL;
    if (window < 0) return PyErr_Format(PyExc_ValueError, "the dedup window is negative");
    IdSet *self = (IdSet *)type->tp_alloc(type, 0);
    if (self) self->table = (IdTable){.window = window, .span = span};
    return (PyObject *)self;
}

static void ids_dealloc(IdSet *self) {
    minutes_forget(&self->minutes, END_OF_TIME, NULL);
    id_table_clear(&self->table);
    Py_TYPE(self)->tp_free(self);
}

DEFINE_TYPE(IdSet, ids_new, ids_dealloc, METHOD("mark", ids_mark, METH_VARARGS),
            METHOD("forget", ids_forget, METH_VARARGS), METHOD("remembered", ids_remembered, METH_NOARGS),
            METHOD("memory_bytes", ids_memory_bytes, METH_NOARGS));
