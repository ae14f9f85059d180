#include "module.h"

static PyMethodDef functions[] = {
    METHOD("count_lines", count_lines, METH_O),
    METHOD("scan_rows", scan_rows, METH_O),
    METHOD("pack_batch", pack_batch, METH_VARARGS),
    METHOD("read_batches", read_batches, METH_VARARGS),
    METHOD("gather", text_gather, METH_O),
    METHOD("member", text_member, METH_VARARGS),
    METHOD("split", text_split, METH_VARARGS),
    METHOD("read_members", read_members, METH_VARARGS),
    METHOD("rare_measures", rare_measures, METH_VARARGS),
    METHOD("read_amounts", read_amounts, METH_VARARGS),
    METHOD("typed_measures", typed_measures, METH_VARARGS),
    METHOD("view_keys", view_keys, METH_VARARGS),
    METHOD("hash_keys", hash_keys, METH_VARARGS),
    METHOD("mark_ids", mark_ids, METH_VARARGS),
    METHOD("deal_ids", deal_ids, METH_VARARGS),
    METHOD("sift_ids", sift_ids, METH_VARARGS),
    METHOD("search_run", search_run, METH_VARARGS),
    METHOD("count_pairs", count_pairs, METH_VARARGS),
    METHOD("sum_words", sum_words, METH_VARARGS),
    METHOD("names", match_names, METH_O),
    METHOD("substrings", match_substrings, METH_O),
    METHOD("networks", match_networks, METH_O),
    METHOD("addresses", match_addresses, METH_O),
    {0},
};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, .m_name = "kestrel.counting._native", .m_size = -1, .m_methods = functions,
};

PyMODINIT_FUNC PyInit__native(void) {
    PyTypeObject *types[] = {&RouterType, &MatcherType, &RanksType, &TallyType, &PairsType};
    PyObject *module = PyModule_Create(&definition);
    for (size_t i = 0; module && i < Py_ARRAY_LENGTH(types); i++)
        if (PyModule_AddType(module, types[i]) < 0) Py_CLEAR(module);
    return module;
}
