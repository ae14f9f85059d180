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

/* Each row's place depends on the one before, so the processor can't read ahead by itself. */
#define LEAD_BYTES 1024

/* A dictionary of each field's `Text`, as text.py lays it out. */
static PyObject *name_texts(PyTypeObject *type, PyObject *names, PyObject *rows, PyObject *bounds, size_t count) {
    if (!PyType_IsSubtype(type, &PyTuple_Type) || PyTuple_GET_SIZE(names) != TEXT_FIELDS)
        return PyErr_Format(PyExc_TypeError, "expected a type of tuple, and a name for each field");
    SCOPED_OBJECT *texts = PyDict_New(), *stride = PyLong_FromLong(TEXT_FIELDS + 1), *values = PyLong_FromSize_t(count);
    for (int field = 0; field < TEXT_FIELDS; field++) {
        SCOPED_OBJECT *first = PyLong_FromLong(field);
        PyObject *items[] = {rows, bounds, first, stride, values, Py_None};
        SCOPED_OBJECT *text = texts && first && stride && values ? type->tp_alloc(type, Py_ARRAY_LENGTH(items)) : NULL;
        if (!text) return NULL;
        for (size_t i = 0; i < Py_ARRAY_LENGTH(items); i++) PyTuple_SET_ITEM(text, i, Py_NewRef(items[i]));
        if (PyDict_SetItem(texts, PyTuple_GET_ITEM(names, field), text) < 0) return NULL;
    }
    return Py_NewRef(texts);
}

PyObject *scan_rows(PyObject *module, PyObject *args) {
    PyObject *source, *type, *names;
    if (!PyArg_ParseTuple(args, "OO!O!", &source, &PyType_Type, &type, &PyTuple_Type, &names)) return NULL;
    SCOPED_VIEWS(views);
    Slice rows = view_bytes(&views, source);
    if (views.failed) return NULL;
    if (rows.size > INT32_MAX) return PyErr_Format(PyExc_OverflowError, "a batch of rows must be under 2 GiB");
    size_t count = 0;
    for (size_t offset = 0, size; offset < rows.size; offset += size, count++) {
        for (size_t line = 0; line < 3; line++) prefetch_at(rows.at, offset + LEAD_BYTES + 64 * line);
        if (!(size = measure(rows, offset))) return NULL;
    }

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
    return Py_BuildValue("OOON(LL)", times, minutes, clicks,
                         name_texts((PyTypeObject *)type, names, source, bounds, count), (long long)start,
                         (long long)end);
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
