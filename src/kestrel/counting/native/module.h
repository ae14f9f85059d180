/* What the module exports. `_native.pyi` has the signatures. */
#pragma once

#include "base.h"

#define METHOD(name, function, flags) {name, (PyCFunction)(void (*)(void))function, flags, NULL}

#define DEFINE_TYPE(Name, new, dealloc, ...)                        \
    static PyMethodDef Name##_methods[] = {__VA_ARGS__, {0}};       \
    PyTypeObject Name##Type = {                                     \
        PyVarObject_HEAD_INIT(NULL, 0)                              \
        .tp_name = "kestrel.counting._native." #Name,               \
        .tp_basicsize = sizeof(Name),                               \
        .tp_flags = Py_TPFLAGS_DEFAULT,                             \
        .tp_new = new,                                              \
        .tp_dealloc = (destructor)dealloc,                          \
        .tp_methods = Name##_methods,                               \
    }

extern PyTypeObject RouterType, MatcherType, RanksType, TallyType, PairsType;

PyObject *count_lines(PyObject *module, PyObject *body);
PyObject *scan_rows(PyObject *module, PyObject *rows);
PyObject *pack_batch(PyObject *module, PyObject *args);
PyObject *read_batches(PyObject *module, PyObject *args);
PyObject *text_gather(PyObject *module, PyObject *text);
PyObject *text_member(PyObject *module, PyObject *args);
PyObject *text_split(PyObject *module, PyObject *args);
PyObject *read_members(PyObject *module, PyObject *args);
PyObject *rare_measures(PyObject *module, PyObject *args);
PyObject *read_amounts(PyObject *module, PyObject *args);
PyObject *typed_measures(PyObject *module, PyObject *args);
PyObject *view_keys(PyObject *module, PyObject *args);
PyObject *hash_keys(PyObject *module, PyObject *args);
PyObject *mark_ids(PyObject *module, PyObject *args);
PyObject *deal_ids(PyObject *module, PyObject *args);
PyObject *sift_ids(PyObject *module, PyObject *args);
PyObject *search_run(PyObject *module, PyObject *args);
PyObject *count_pairs(PyObject *module, PyObject *args);
PyObject *sum_words(PyObject *module, PyObject *args);
PyObject *match_names(PyObject *module, PyObject *values);
PyObject *match_substrings(PyObject *module, PyObject *values);
PyObject *match_networks(PyObject *module, PyObject *values);
PyObject *match_addresses(PyObject *module, PyObject *values);
