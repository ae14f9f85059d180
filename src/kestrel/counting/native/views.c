#include "views.h"

void views_release(Views *views) {
    while (views->count) PyBuffer_Release(&views->held[--views->count]);
}

static void fail(Views *views, const char *problem) {
    if (!views->failed) PyErr_SetString(PyExc_TypeError, problem);
    views->failed = true;
}

static Slice hold(Views *views, PyObject *object, int flags) {
    if (views->count == MAX_VIEWS) fail(views, "too many columns for one call");
    Py_buffer *buffer = &views->held[views->count];
    if (views->failed || PyObject_GetBuffer(object, buffer, flags) < 0) {
        views->failed = true;
        return SLICE("");
    }
    views->count++;
    return buffer->len ? (Slice){buffer->buf, (size_t)buffer->len} : SLICE("");
}

static void *hold_exactly(Views *views, PyObject *object, size_t bytes, int flags) {
    Slice held = hold(views, object, flags);
    if (held.size != bytes) fail(views, "an array has the wrong length or type");
    return (void *)held.at;
}

Slice view_bytes(Views *views, PyObject *object) { return hold(views, object, PyBUF_SIMPLE); }

const void *view_array(Views *views, PyObject *object, size_t bytes) {
    return hold_exactly(views, object, bytes, PyBUF_SIMPLE);
}

void *view_output(Views *views, PyObject *object, size_t bytes) {
    return hold_exactly(views, object, bytes, PyBUF_WRITABLE);
}

Text view_text(Views *views, PyObject *object) {
    PyObject *data, *bounds, *codes;
    unsigned first, stride, values;
    if (views->failed || !PyArg_ParseTuple(object, "OOIIIO", &data, &bounds, &first, &stride, &values, &codes)) {
        views->failed = true;
        return (Text){0};
    }
    Text text = {.data = view_bytes(views, data), .stride = stride, .values = values, .records = values};
    Slice held = view_bytes(views, bounds);
    if (values && first + (size_t)(values - 1) * stride + 2 > held.size / sizeof(uint32_t))
        fail(views, "a text column has too few bounds");
    else if (values)
        text.bounds = (const void *)(held.at + first * sizeof(uint32_t));
    if (codes != Py_None) {
        held = view_bytes(views, codes);
        text.codes = (const void *)held.at;
        text.records = held.size / sizeof(uint32_t);
    }
    return text;
}

Hasher hasher_new(const Text *text) {
    Hasher hasher = {text, text_repeats(text) ? malloc((text->values + 1) * sizeof(Key)) : NULL};
    for (size_t value = 0; hasher.keys && value <= text->values; value++)
        hasher.keys[value] = key_of(text_value(text, value));
    return hasher;
}
