/* `binary.h`, a column at a time. Text is in Arrow's layout: n + 1 offsets of 32 bits, and the bytes. */
#include "binary.h"
#include "kernels.h"

typedef struct {
    size_t width;
    size_t longest_text;
    bool (*pack)(Slice text, uint8_t *value);
    size_t (*unpack)(const uint8_t *value, uint8_t *text); /* may write one byte past the longest text */
} Codec;

static const Codec UUID = {UUID_BYTES, UUID_TEXT, pack_uuid, unpack_uuid};
static const Codec IP = {IP_BYTES, IP_TEXT, pack_ip, unpack_ip};

/* (text, values out, packed flags out) */
static ALWAYS_INLINE PyObject *pack(const Codec *codec, PyObject *args) {
    PyObject *source, *output, *flags;
    if (!PyArg_ParseTuple(args, "OOO", &source, &output, &flags)) return NULL;
    SCOPED_VIEWS(views);
    const Text text = view_text(&views, source);
    uint8_t *values = view_output(&views, output, text.records * codec->width);
    uint8_t *packed = view_output(&views, flags, text.records);
    if (views.failed) return NULL;
    for (size_t i = 0; i < text.records; i++, values += codec->width)
        if (!(packed[i] = codec->pack(text_at(&text, i), values))) memset(values, 0, codec->width);
    Py_RETURN_NONE;
}

/* (values, offsets out, text out) */
static ALWAYS_INLINE PyObject *unpack(const Codec *codec, PyObject *args) {
    PyObject *source, *bounds, *output;
    if (!PyArg_ParseTuple(args, "OOO", &source, &bounds, &output)) return NULL;
    SCOPED_VIEWS(views);
    Slice values = view_bytes(&views, source);
    size_t count = values.size / codec->width, room = count * codec->longest_text + 1;
    uint32_t *offsets = view_output(&views, bounds, (count + 1) * sizeof *offsets);
    uint8_t *text = view_output(&views, output, room);
    if (views.failed) return NULL;
    if (room > INT32_MAX) return PyErr_Format(PyExc_OverflowError, "a text column must be under 2 GiB");
    uint32_t end = offsets[0] = 0;
    for (size_t i = 0; i < count; i++)
        offsets[i + 1] = end += (uint32_t)codec->unpack(values.at + i * codec->width, text + end);
    Py_RETURN_NONE;
}

PyObject *pack_uuids(PyObject *module, PyObject *args) { return pack(&UUID, args); }
PyObject *unpack_uuids(PyObject *module, PyObject *args) { return unpack(&UUID, args); }
PyObject *pack_ips(PyObject *module, PyObject *args) { return pack(&IP, args); }
PyObject *unpack_ips(PyObject *module, PyObject *args) { return unpack(&IP, args); }

/* (text, ends out, text out). The records may lie anywhere, so their bounds and then their bytes are fetched ahead. */
PyObject *join_texts(PyObject *module, PyObject *args) {
    PyObject *source, *bounds, *output;
    if (!PyArg_ParseTuple(args, "OOO", &source, &bounds, &output)) return NULL;
    SCOPED_VIEWS(views);
    const Text text = view_text(&views, source);
    uint32_t *ends = view_output(&views, bounds, text.records * sizeof *ends);
    uint8_t *out = view_output(&views, output, text.data.size);
    for (size_t i = 0, end = 0, last = text.records - 1; !views.failed && i < text.records; i++) {
        prefetch_at(text.bounds, text_code(&text, Py_MIN(i + 48, last)) * text.stride * sizeof *text.bounds);
        __builtin_prefetch(text_at(&text, Py_MIN(i + 24, last)).at);
        Slice value = text_at(&text, i);
        if (value.size > text.data.size - end) return none_if(false, "the texts have no room");
        memcpy(out + end, value.at, value.size), ends[i] = (uint32_t)(end += value.size);
    }
    return views.failed ? NULL : Py_NewRef(Py_None);
}
