/* Puts records in another order. Writing each to its place misses the cache far less than reading each from its
 * place would, since the writes go to one stream for each advertiser. */
#include "kernels.h"

/* A counting sort. */
PyObject *order_by(PyObject *module, PyObject *args) {
    PyObject *source, *output;
    unsigned limit;
    if (!PyArg_ParseTuple(args, "OIO", &source, &limit, &output)) return NULL;
    SCOPED_VIEWS(views);
    size_t count;
    uint64_t *restrict order = view_items(&views, output, sizeof *order, &count);
    const uint64_t *values = view_array(&views, source, count * sizeof *values);
    if (views.failed) return NULL;
    SCOPED_BUFFER scratch = {calloc((size_t)limit + 1, sizeof(size_t))};
    size_t *restrict next = (size_t *)scratch.at;
    if (!next) return PyErr_NoMemory();
    for (size_t i = 0; i < count; i++) {
        if (values[i] >= limit) return none_if(false, "a value is beyond the limit");
        next[values[i] + 1]++;
    }
    for (size_t value = 0; value < limit; value++) next[value + 1] += next[value];
    for (size_t i = 0; i < count; i++) order[next[values[i]]++] = i;
    Py_RETURN_NONE;
}

typedef struct {
    uint32_t from, to;
} Move;

#define MISFIT "the moves do not fit the records"
#define AHEAD 24

/* From the row that each place takes, to moves in the order of their rows. */
PyObject *plan_moves(PyObject *module, PyObject *args) {
    PyObject *source, *output;
    unsigned records;
    if (!PyArg_ParseTuple(args, "OIO", &source, &records, &output)) return NULL;
    SCOPED_VIEWS(views);
    size_t count, planned = 0;
    Move *moves = view_items(&views, output, sizeof(Move), &count);
    const uint64_t *rows = view_array(&views, source, count * sizeof *rows);
    if (views.failed) return NULL;
    SCOPED_BUFFER scratch = {calloc((size_t)records + 1, sizeof(uint32_t))};
    uint32_t *places = (uint32_t *)scratch.at;
    if (!places) return PyErr_NoMemory();
    for (size_t i = 0; i < count; i++) places[Py_MIN(rows[i], records)] = (uint32_t)i + 1;
    for (uint32_t row = 0; row < records && planned < count; row++) {
        moves[planned] = (Move){row, places[row] - 1};
        planned += places[row] != 0;
    }
    return none_if(planned == count, MISFIT);
}

static ALWAYS_INLINE bool move_all(size_t width, Slice values, const Move *moves, size_t count, uint8_t *restrict out) {
    for (size_t i = 0; i < count; i++) {
        if (moves[i].from >= values.size / width || moves[i].to >= count) return false;
        if (i + AHEAD < count) __builtin_prefetch((void *)((uintptr_t)out + moves[i + AHEAD].to * width), 1);
        memcpy(out + moves[i].to * width, values.at + moves[i].from * width, width);
    }
    return true;
}

PyObject *move_values(PyObject *module, PyObject *args) {
    PyObject *source, *move_array, *output;
    unsigned width;
    if (!PyArg_ParseTuple(args, "OIOO", &source, &width, &move_array, &output)) return NULL;
    SCOPED_VIEWS(views);
    Slice values = view_bytes(&views, source), held = view_bytes(&views, move_array);
    size_t count = held.size / sizeof(Move);
    uint8_t *out = view_output(&views, output, count * width);
    if (views.failed) return NULL;
#define WIDTH(known) case known: return none_if(move_all(known, values, (const Move *)held.at, count, out), MISFIT);
    switch (width) { WIDTH(1) WIDTH(4) WIDTH(8) WIDTH(16) }
    return none_if(false, MISFIT);
}

PyObject *move_texts(PyObject *module, PyObject *args) {
    PyObject *source, *move_array, *output;
    if (!PyArg_ParseTuple(args, "OOO", &source, &move_array, &output)) return NULL;
    SCOPED_VIEWS(views);
    const Text text = view_text(&views, source);
    Slice held = view_bytes(&views, move_array);
    const Move *moves = (const Move *)held.at;
    size_t count = held.size / sizeof(Move), total = 0;
    uint32_t *restrict bounds = view_output(&views, output, (count + 1) * sizeof *bounds);
    if (views.failed) return NULL;
    memset(bounds, 0, (count + 1) * sizeof *bounds);
    for (size_t i = 0; i < count; i++) {
        if (moves[i].from >= text.records || moves[i].to >= count) return none_if(false, MISFIT);
        bounds[moves[i].to + 1] = (uint32_t)text_at(&text, moves[i].from).size;
    }
    for (size_t i = 1; i <= count; i++) bounds[i] = (uint32_t)(total += bounds[i]);
    if (total > INT32_MAX) return PyErr_Format(PyExc_OverflowError, "a text column must be under 2 GiB");
    SCOPED_OBJECT *data = new_bytes(total);
    if (!data) return NULL;
    uint8_t *restrict out = bytes_of(data);
    for (size_t i = 0; i < count; i++) {
        Slice value = text_at(&text, moves[i].from);
        if (value.size != bounds[moves[i].to + 1] - bounds[moves[i].to]) return none_if(false, MISFIT);
        if (i + AHEAD < count) __builtin_prefetch(out + bounds[moves[i + AHEAD].to], 1);
        memcpy(out + bounds[moves[i].to], value.at, value.size);
    }
    return Py_NewRef(data);
}
