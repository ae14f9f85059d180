/* Reads Thrift's compact encoding into the trees that thrift.py describes. */
#include "kernels.h"

enum { YES = 1, NO, BYTE, I16, I32, I64, DOUBLE, BINARY, LIST, SET, MAP, STRUCT };

#define MAX_DEPTH 16

static PyObject *broken(void) { return PyErr_Format(PyExc_ValueError, "this is not a Thrift struct"); }

static PyObject *value_of(Slice *data, unsigned kind, int depth);

/* (kind, value). Takes over the reference to the value, which may be NULL. */
static PyObject *with_kind(unsigned kind, PyObject *given) {
    SCOPED_OBJECT *value = given, *number = value ? PyLong_FromLong(kind) : NULL;
    return number ? PyTuple_Pack(2, number, value) : NULL;
}

static PyObject *struct_of(Slice *data, int depth) {
    SCOPED_OBJECT *fields = PyDict_New();
    for (uint64_t number = 0; fields;) {
        const uint8_t *head = take_bytes(data, 1);
        if (!head) return broken();
        if (!*head) return Py_NewRef(fields);
        if (*head >> 4) number += *head >> 4;
        else if (take_varint(data, &number)) number = unzigzag(number);
        else return broken();
        unsigned kind = *head & 15;
        PyObject *value = kind == YES || kind == NO ? Py_NewRef(Py_None) : value_of(data, kind, depth);
        SCOPED_OBJECT *field = with_kind(kind, value);
        SCOPED_OBJECT *key = field ? PyLong_FromLongLong((long long)number) : NULL;
        if (!key || PyDict_SetItem(fields, key, field) < 0) return NULL;
    }
    return NULL;
}

static PyObject *list_of(Slice *data, int depth) {
    const uint8_t *head = take_bytes(data, 1);
    uint64_t count = head ? *head >> 4 : 0;
    if (!head || (count == 15 && !take_varint(data, &count)) || count > data->size) return broken();
    SCOPED_OBJECT *items = PyList_New((Py_ssize_t)count);
    for (size_t i = 0; items && i < count; i++) {
        PyObject *item = value_of(data, *head & 15, depth);
        if (!item) return NULL;
        PyList_SET_ITEM(items, i, item);
    }
    return with_kind(*head & 15, Py_XNewRef(items));
}

static PyObject *value_of(Slice *data, unsigned kind, int depth) {
    uint64_t number = kind == DOUBLE ? 8 : 1;
    if (kind < YES || kind == MAP || kind > STRUCT || depth > MAX_DEPTH) return broken();
    if (kind == STRUCT) return struct_of(data, depth + 1);
    if (kind == LIST || kind == SET) return list_of(data, depth + 1);
    bool integer = kind == I16 || kind == I32 || kind == I64;
    if ((integer || kind == BINARY) && !take_varint(data, &number)) return broken();
    if (integer) return PyLong_FromLongLong((long long)unzigzag(number));
    const uint8_t *bytes = take_bytes(data, number);
    return bytes ? PyBytes_FromStringAndSize((const char *)bytes, (Py_ssize_t)number) : broken();
}

PyObject *read_struct(PyObject *module, PyObject *args) {
    PyObject *source;
    if (!PyArg_ParseTuple(args, "O", &source)) return NULL;
    SCOPED_VIEWS(views);
    Slice all = view_bytes(&views, source), data = all;
    SCOPED_OBJECT *fields = views.failed ? NULL : struct_of(&data, 0);
    return fields ? Py_BuildValue("On", fields, all.size - data.size) : NULL;
}
