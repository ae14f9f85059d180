/* The loops of series.py, block.py and index.py, over arrays of integers. */
#include "kernels.h"

/* A series holds integers of 32 or 64 bits. */
static ALWAYS_INLINE int64_t get(const void *items, bool wide, size_t at) {
    return wide ? ((const int64_t *)items)[at] : ((const int32_t *)items)[at];
}

static ALWAYS_INLINE void put(void *items, bool wide, size_t at, int64_t value) {
    if (wide) ((int64_t *)items)[at] = value;
    else ((int32_t *)items)[at] = (int32_t)value;
}

/* Where each run of one key and one window ends. Stops once there are more than `most`. */
static ALWAYS_INLINE size_t find_ends(bool wide, const void *keys, const void *minutes, size_t rows, uint32_t step,
                                      size_t most, uint32_t *restrict ends) {
    /* A minute has 31 bits, so this product gives the exact quotient. */
    uint64_t inverse = (1ull << 63) / step + 1, previous = 0;
    size_t runs = 0;
    for (size_t i = 0; i < rows && runs <= most; i++) {
        uint64_t window = (uint64_t)((unsigned __int128)inverse * ((uint32_t)get(minutes, wide, i) * 2ull) >> 64);
        uint64_t cell = (uint64_t)get(keys, wide, i) << 32 | window;
        runs += (cell != previous) | !i;
        ends[runs] = (uint32_t)i + 1;
        previous = cell;
    }
    return runs;
}

/* No branch depends on the lengths of the runs, which are short and uneven. */
static ALWAYS_INLINE void add_runs(bool wide, const void *values, const uint32_t *ends, size_t runs, void *out) {
    enum { BLOCK = 1024 };
    uint64_t totals[BLOCK], total = 0, taken = 0;
    for (size_t first = 0, run = 0; run < runs; first += BLOCK) {
        size_t size = Py_MIN(BLOCK, ends[runs] - first);
        for (size_t i = 0; i < size; i++) totals[i] = total += (uint64_t)get(values, wide, first + i);
        for (; run < runs && ends[run + 1] <= first + size; run++) {
            put(out, wide, run, (int64_t)(totals[ends[run + 1] - first - 1] - taken));
            taken = totals[ends[run + 1] - first - 1];
        }
    }
}

static ALWAYS_INLINE PyObject *combine(bool wide, const void *keys, const void *minutes, const uint8_t *values,
                                       size_t rows, size_t columns, uint32_t step, size_t most, bool highest) {
    SCOPED_BUFFER scratch = {0};
    uint32_t *ends = (uint32_t *)buffer_reserve(&scratch, (Py_MIN(most, rows) + 2) * sizeof *ends);
    if (!ends) return NULL;
    ends[0] = 0;
    size_t runs = find_ends(wide, keys, minutes, rows, step, most, ends), width = wide ? 8 : 4;
    if (runs > most) Py_RETURN_NONE;
    PyObject *table = PyByteArray_FromStringAndSize(NULL, (Py_ssize_t)((2 + columns) * runs * width));
    if (!table) return NULL;
    void *out = PyByteArray_AS_STRING(table);
    for (size_t run = 0; run < runs; run++) {
        put(out, wide, run, get(keys, wide, ends[run]));
        put(out, wide, runs + run, (uint32_t)get(minutes, wide, ends[run]) / step * step);
    }
    for (size_t column = 0; column < columns; column++, values += rows * width) {
        void *combined = (uint8_t *)out + (2 + column) * runs * width;
        if (!highest) add_runs(wide, values, ends, runs, combined);
        for (size_t run = 0; highest && run < runs; run++) {
            int64_t best = INT64_MIN;
            for (size_t i = ends[run]; i < ends[run + 1]; i++) best = Py_MAX(best, get(values, wide, i));
            put(combined, wide, run, best);
        }
    }
    return table;
}

PyObject *combine_runs(PyObject *module, PyObject *args) {
    PyObject *key_array, *minute_array, *value_array;
    unsigned columns, step, most;
    int wide, highest;
    if (!PyArg_ParseTuple(args, "OOOIpIIp", &key_array, &minute_array, &value_array, &columns, &wide, &step, &most,
                          &highest))
        return NULL;
    SCOPED_VIEWS(views);
    Slice keys = view_bytes(&views, key_array);
    const void *minutes = view_array(&views, minute_array, keys.size);
    const void *values = view_array(&views, value_array, keys.size * columns);
    if (views.failed) return NULL;
    if (!step || keys.size > UINT32_MAX) return none_if(false, "the step is zero, or the rows are too many");
    return wide ? combine(true, keys.at, minutes, values, keys.size / 8, columns, step, most, highest)
                : combine(false, keys.at, minutes, values, keys.size / 4, columns, step, most, highest);
}

static ALWAYS_INLINE PyObject *narrowed(bool wide, const void *values, size_t begin, size_t end, int64_t base) {
    uint64_t bits = 0;
    uint32_t low_bits = 0;
    for (size_t i = begin; i < end; i++)
        if (wide) bits |= (uint64_t)get(values, wide, i) - (uint64_t)base;
        else low_bits |= (uint32_t)get(values, wide, i) - (uint32_t)base;
    bits |= low_bits;
    size_t width = !bits ? 0 : bits < 1 << 8 ? 1 : bits < 1 << 16 ? 2 : bits < 1ull << 32 ? 4 : 8;
    PyObject *bytes = new_bytes((end - begin) * width);
#define FILL(Type)                                                              \
    if (bytes && width == sizeof(Type)) {                                       \
        Type *restrict out = bytes_of(bytes);                                   \
        for (size_t i = begin; i < end; i++)                                    \
            *out++ = (Type)((uint64_t)get(values, wide, i) - (uint64_t)base);   \
    }
    FILL(uint8_t) FILL(uint16_t) FILL(uint32_t) FILL(uint64_t)
    return bytes;
}

PyObject *narrow(PyObject *module, PyObject *args) {
    PyObject *source, *cut_array;
    int wide;
    long long base;
    if (!PyArg_ParseTuple(args, "OpLO", &source, &wide, &base, &cut_array)) return NULL;
    SCOPED_VIEWS(views);
    Slice values = view_bytes(&views, source), held = view_bytes(&views, cut_array);
    const uint64_t *cuts = (const uint64_t *)held.at;
    size_t count = Py_MAX(held.size / sizeof *cuts, 1) - 1;
    SCOPED_OBJECT *stretches = views.failed ? NULL : PyList_New((Py_ssize_t)count);
    for (size_t i = 0; stretches && i < count; i++) {
        if (cuts[i] > cuts[i + 1] || cuts[i + 1] > values.size / (wide ? 8 : 4))
            return none_if(false, "the cuts do not fit");
        PyObject *bytes = wide ? narrowed(true, values.at, cuts[i], cuts[i + 1], base)
                               : narrowed(false, values.at, cuts[i], cuts[i + 1], base);
        if (!bytes) return NULL;
        PyList_SET_ITEM(stretches, i, bytes);
    }
    return Py_XNewRef(stretches);
}

PyObject *set_bits(PyObject *module, PyObject *args) {
    enum { LANES = 8 };
    PyObject *start_array, *bit_array, *output;
    if (!PyArg_ParseTuple(args, "OOO", &start_array, &bit_array, &output)) return NULL;
    SCOPED_VIEWS(views);
    Slice starts = view_bytes(&views, start_array);
    size_t count = starts.size / sizeof(uint64_t), size;
    const uint16_t *bits = view_array(&views, bit_array, count * LANES * sizeof *bits);
    uint8_t *restrict out = view_items(&views, output, 1, &size);
    if (views.failed) return NULL;
    for (size_t i = 0; i < count; i++) {
        uint64_t start = ((const uint64_t *)starts.at)[i];
        for (size_t lane = 0; lane < LANES; lane++, bits++) {
            if (start + *bits / 8 >= size) return none_if(false, "a bit is beyond the end");
            out[start + *bits / 8] |= (uint8_t)(1 << *bits % 8);
        }
    }
    Py_RETURN_NONE;
}
