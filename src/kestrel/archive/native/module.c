#include "kernels.h"

#define FUNCTION(name) METHOD(#name, name, METH_VARARGS)

static PyMethodDef functions[] = {
    FUNCTION(pack_uuids),   FUNCTION(unpack_uuids), FUNCTION(pack_ips),     FUNCTION(unpack_ips),
    FUNCTION(read_struct),  FUNCTION(read_runs),    FUNCTION(read_deltas),  FUNCTION(read_texts),
    FUNCTION(use_filter),   FUNCTION(narrow),       FUNCTION(fill_buckets), FUNCTION(join_texts),
    FUNCTION(user_pairs),   FUNCTION(different_pairs), {0},
};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, .m_name = "kestrel.archive._kernels", .m_size = -1, .m_methods = functions,
};

PyMODINIT_FUNC PyInit__kernels(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddType(module, &CoderType) < 0) Py_CLEAR(module);
    return module;
}
