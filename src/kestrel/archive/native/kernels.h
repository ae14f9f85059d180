/* What the module exports. `_kernels.pyi` has the signatures. */
#pragma once

#include "views.h"

#define METHOD(name, function, flags) {name, (PyCFunction)(void (*)(void))function, flags, NULL}

extern PyTypeObject CoderType;

PyObject *pack_uuids(PyObject *module, PyObject *args);
PyObject *unpack_uuids(PyObject *module, PyObject *args);
PyObject *pack_ips(PyObject *module, PyObject *args);
PyObject *unpack_ips(PyObject *module, PyObject *args);
PyObject *join_texts(PyObject *module, PyObject *args);
PyObject *read_struct(PyObject *module, PyObject *args);
PyObject *read_runs(PyObject *module, PyObject *args);
PyObject *read_deltas(PyObject *module, PyObject *args);
PyObject *read_texts(PyObject *module, PyObject *args);
PyObject *use_filter(PyObject *module, PyObject *args);
PyObject *user_pairs(PyObject *module, PyObject *args);
PyObject *different_pairs(PyObject *module, PyObject *args);
PyObject *narrow(PyObject *module, PyObject *args);
PyObject *fill_buckets(PyObject *module, PyObject *args);

/* An output whose length says how much there is to do. `count` is 0 if the view has failed. */
static inline void *view_items(Views *views, PyObject *object, size_t width, size_t *count) {
    *count = view_bytes(views, object).size / width;
    void *items = view_output(views, object, *count * width);
    if (views->failed) *count = 0;
    return items;
}

static inline PyObject *none_if(bool done, const char *problem) {
    return done ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "%s", problem);
}
