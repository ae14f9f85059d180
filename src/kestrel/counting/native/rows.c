/* Reading runs of rows. */
#include "module.h"
#include "row.h"
#include "views.h"

/* The size of the row at `offset`, or 0 with ValueError set. */
static inline size_t measure(Slice rows, size_t offset) {
    const uint8_t *row = rows.at + offset;
    size_t size = ROW_HEADER, left = rows.size - offset;
    if ((row[0] & ~ROW_CLICK) != ROW_VERSION) {
        PyErr_Format(PyExc_ValueError, "the event row at byte %zu is damaged, or from a newer release", offset);
        return 0;
    }
    if (left >= ROW_HEADER)
        for (int field = 0; field < TEXT_FIELDS; field++) size += row_length(row, field);
    if (size <= left && row_time(row) < TIME_LIMIT) return size;
    PyErr_Format(PyExc_ValueError, "the event row at byte %zu is damaged or cut short", offset);
    return 0;
}

PyObject *scan_rows(PyObject *module, PyObject *source) {
    SCOPED_VIEWS(views);
    Slice rows = view_bytes(&views, source);
    if (views.failed) return NULL;
    if (rows.size > INT32_MAX) return PyErr_Format(PyExc_OverflowError, "a batch of rows must be under 2 GiB");
    size_t count = 0;
    for (size_t offset = 0, size; offset < rows.size; offset += size, count++)
        if (!(size = measure(rows, offset))) return NULL;

    SCOPED_OBJECT *times = new_bytes(count * sizeof(int64_t)), *minutes = new_bytes(count * sizeof(int64_t));
    SCOPED_OBJECT *clicks = new_bytes(count), *bounds = new_bytes(count * (TEXT_FIELDS + 1) * sizeof(uint32_t));
    if (!times || !minutes || !clicks || !bounds) return NULL;
    int64_t *time = bytes_of(times), *minute = bytes_of(minutes), start = count ? END_OF_TIME : 0, end = 0;
    uint8_t *click = bytes_of(clicks);
    uint32_t *bound = bytes_of(bounds), offset = 0;
    for (size_t i = 0; i < count; i++) {
        const uint8_t *row = rows.at + offset;
        click[i] = row[0] & ROW_CLICK;
        time[i] = row_time(row);
        minute[i] = time[i] / MINUTE_MS;
        start = Py_MIN(start, minute[i]);
        end = Py_MAX(end, minute[i] + 1);
        *bound++ = offset += ROW_HEADER;
        for (int field = 0; field < TEXT_FIELDS; field++) *bound++ = offset += (uint32_t)row_length(row, field);
    }
    return Py_BuildValue("nOOOO(LL)", count, times, minutes, clicks, bounds, (long long)start, (long long)end);
}

PyObject *select_rows(PyObject *module, PyObject *args) {
    PyObject *source, *mask;
    if (!PyArg_ParseTuple(args, "OO", &source, &mask)) return NULL;
    SCOPED_VIEWS(views);
    Slice rows = view_bytes(&views, source), keep = view_bytes(&views, mask);
    SCOPED_BUFFER kept = {0};
    if (views.failed || !buffer_reserve(&kept, rows.size)) return NULL;
    size_t count = 0;
    for (size_t offset = 0, size; offset < rows.size; offset += size, count++) {
        if (!(size = measure(rows, offset))) return NULL;
        if (count < keep.size && keep.at[count] && !buffer_append(&kept, rows.at + offset, size)) return NULL;
    }
    if (count != keep.size) return PyErr_Format(PyExc_ValueError, "expected %zu rows, found %zu", keep.size, count);
    return buffer_to_bytes(&kept);
}
