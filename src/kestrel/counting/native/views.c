#include "views.h"

void views_release(Views *views) {
    while (views->count) PyBuffer_Release(&views->held[--views->count]);
}

static void fail(Views *views, const char *problem) {
    if (!views->failed) PyErr_SetString(PyExc_TypeError, problem);
    views->failed = true;
}

static Slice hold(Views *views, PyObject *object, int flags) {
    /* Bytes can't change, and the call's arguments keep them alive. */
    if (PyBytes_CheckExact(object) && flags == PyBUF_SIMPLE) return slice_of(object);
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

static size_t small_number(Views *views, PyObject *object) {
    size_t number = views->failed ? 0 : (size_t)PyNumber_AsSsize_t(object, NULL);
    if (number == SIZE_MAX && PyErr_Occurred()) views->failed = true;
    if (number > UINT32_MAX) fail(views, "a text column's layout is out of range");
    return number;
}

Text view_text(Views *views, PyObject *object) {
    if (!PyTuple_Check(object) || PyTuple_GET_SIZE(object) != 6) fail(views, "expected a text column");
    if (views->failed) return (Text){0};
    PyObject **items = &PyTuple_GET_ITEM(object, 0), *data = items[0], *bounds = items[1], *codes = items[5];
    size_t first = small_number(views, items[2]), stride = small_number(views, items[3]);
    size_t values = small_number(views, items[4]);
    if (views->failed) return (Text){0};
    Text text = {.data = view_bytes(views, data), .stride = stride, .values = values, .records = values};
    Slice held = view_bytes(views, bounds);
    if (values && first + (values - 1) * stride + 2 > held.size / sizeof(uint32_t))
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

Hasher hasher_for(const Text *text, size_t uses) {
    Hasher hasher = {text, text->values < uses ? malloc((text->values + 1) * sizeof(Key)) : NULL};
    for (size_t value = 0; hasher.keys && value <= text->values; value++)
        hasher.keys[value] = key_of(text_value(text, value));
    return hasher;
}
