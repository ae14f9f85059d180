/* Reading runs of rows. */
#include "module.h"
#include "row.h"
#include "views.h"

/* The size of the row at `offset`, or 0 if there is no whole one. */
static inline size_t measure(Slice rows, size_t offset) {
    const uint8_t *row = rows.at + offset;
    size_t size = ROW_HEADER, left = rows.size - offset;
    for (int line = 0; line < 3; line++) prefetch_at(row, 2048 + 64 * line);
    if (left < ROW_HEADER || (row[0] & ~ROW_TYPE) != ROW_VERSION) return 0;
    for (int field = 0; field < TEXT_FIELDS; field++) size += row_length(row, field);
    return size <= left && row_time(row) < TIME_LIMIT ? size : 0;
}

PyObject *scan_rows(PyObject *module, PyObject *source) {
    SCOPED_VIEWS(views);
    Slice rows = view_bytes(&views, source);
    if (views.failed) return NULL;
    if (rows.size > INT32_MAX) return PyErr_Format(PyExc_OverflowError, "a run of rows must be under 2 GiB");
    size_t count = 0;
    PyThreadState *thread = unlock_if_long(rows.size / 256);
    for (size_t offset = 0, size; (size = measure(rows, offset)); offset += size) count++;
    relock(thread);

    SCOPED_OBJECT *times = new_bytes(count * sizeof(int64_t)), *types = new_bytes(count);
    SCOPED_OBJECT *bounds = new_bytes(count * (TEXT_FIELDS + 1) * sizeof(uint32_t));
    if (!times || !types || !bounds) return NULL;
    int64_t *time = bytes_of(times);
    uint8_t *type = bytes_of(types);
    uint32_t *bound = bytes_of(bounds), offset = 0;
    thread = unlock_if_long(rows.size / 256);
    for (size_t i = 0; i < count; i++) {
        const uint8_t *row = rows.at + offset;
        for (int line = 0; line < 3; line++) prefetch_at(row, 2048 + 64 * line);
        type[i] = row[0] & ROW_TYPE;
        time[i] = row_time(row);
        bound = row_bounds(row, offset, bound);
        offset = bound[-1];
    }
    relock(thread);
    return Py_BuildValue("OOOI", times, types, bounds, offset);
}
