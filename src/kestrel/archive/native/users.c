/* The pairs of a user and a cell, with which breakdowns count different users. See `breakdown/users.py`. */
#include "kernels.h"

#define SLICES 256
#define CELL_BITS 24

static void free_slices(Buffer (*slices)[SLICES]) {
    for (size_t slice = 0; slice < SLICES; slice++) buffer_free(&(*slices)[slice]);
}

PyObject *user_pairs(PyObject *module, PyObject *args) {
    PyObject *source, *places, *selected;
    unsigned low, until;
    if (!PyArg_ParseTuple(args, "OOOII", &source, &places, &selected, &low, &until)) return NULL;
    SCOPED_VIEWS(views);
    Text users = view_text(&views, source);
    const uint32_t *cells = view_array(&views, places, users.records * sizeof *cells);
    const uint8_t *where = view_array(&views, selected, users.records);
    if (views.failed) return NULL;

    __attribute__((cleanup(free_slices))) Buffer slices[SLICES] = {0};
    size_t usual_bytes = (users.records / SLICES + users.records / SLICES / 8) * sizeof(Key);
    for (size_t i = 0; i < users.records; i++) {
        Slice user = text_at(&users, i);
        if (!where[i] || !user.size) continue;
        if (cells[i] >> CELL_BITS) return none_if(false, "a cell's number is out of range");
        Key pair = key_of(user);
        pair.high = pair.high << CELL_BITS | cells[i];
        size_t slice = pair.low >> 56;
        if (slice < low || slice >= until) continue;
        if (!slices[slice].at && !buffer_reserve(&slices[slice], usual_bytes)) return NULL;
        if (!buffer_append(&slices[slice], &pair, sizeof pair)) return NULL;
    }
    SCOPED_OBJECT *result = PyList_New(SLICES);
    for (size_t slice = 0; result && slice < SLICES; slice++) {
        PyObject *pairs = buffer_to_bytes(&slices[slice]);
        if (!pairs) return NULL;
        PyList_SET_ITEM(result, slice, pairs);
    }
    return Py_XNewRef(result);
}

PyObject *different_pairs(PyObject *module, PyObject *args) {
    PyObject *source;
    if (!PyArg_ParseTuple(args, "O", &source)) return NULL;
    SCOPED_VIEWS(views);
    Slice given = view_bytes(&views, source);
    size_t count = given.size / sizeof(Key);
    if (views.failed) return NULL;
    if (given.size % sizeof(Key) || count > INT32_MAX) return none_if(false, "the pairs are cut short, or too many");

    /* A collision costs a mispredicted branch, so at most a quarter of the slots are used. Each has a pair's number. */
    unsigned bits = 66 - (unsigned)__builtin_clzll(count | 1);
    size_t last = ((size_t)1 << bits) - 1, table_bytes = (last + 1) * sizeof(uint32_t);
    SCOPED_BUFFER table = {0}, kept = {0};
    if (!buffer_reserve(&table, table_bytes) || !buffer_reserve(&kept, given.size)) return NULL;
    uint32_t *slots = memset(table.at, 0, table_bytes), found = 0;
    Key *pairs = (Key *)kept.at;
    for (size_t i = 0; i < count; i++) {
        Key pair;
        memcpy(&pair, given.at + i * sizeof pair, sizeof pair);
        size_t at = place_of(pair, bits);
        while (slots[at] && !keys_equal(pairs[slots[at] - 1], pair)) at = (at + 1) & last;
        if (!slots[at]) pairs[found] = pair, slots[at] = ++found;
    }
    kept.size = found * sizeof(Key);
    return buffer_to_bytes(&kept);
}
