/* Converts canonical UUIDs and IPv4 addresses between text and binary, a column at a time.
 *
 * Only text that unpacks to the very same bytes is packed. Text columns are in Arrow's layout:
 * n + 1 offsets of 32 bits, and the bytes that they point into. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

enum { UUID_BYTES = 16, UUID_TEXT = 36, IP_BYTES = 4, IP_TEXT = 15, NOT_HEX = 0x100 };

typedef struct {
    size_t width;
    size_t longest_text;
    bool (*pack)(const uint8_t *text, size_t length, uint8_t *value);
    size_t (*unpack)(const uint8_t *value, uint8_t *text); /* may write one byte past the longest text */
} Codec;

static const uint8_t UUID_DIGITS_AT[UUID_BYTES] = {0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34};
static uint16_t hex_value[256];
static uint8_t hex_text[256][2];
static uint8_t octet_text[256][4]; /* the digits, then a dot */

static bool pack_uuid(const uint8_t *text, size_t length, uint8_t *value) {
    if (length != UUID_TEXT || text[8] != '-' || text[13] != '-' || text[18] != '-' || text[23] != '-') return false;
    unsigned seen = 0;
    for (int i = 0; i < UUID_BYTES; i++) {
        unsigned high = hex_value[text[UUID_DIGITS_AT[i]]], low = hex_value[text[UUID_DIGITS_AT[i] + 1]];
        seen |= high | low;
        value[i] = (uint8_t)(high << 4 | low);
    }
    return seen < NOT_HEX;
}

static size_t unpack_uuid(const uint8_t *value, uint8_t *text) {
    for (int i = 0; i < UUID_BYTES; i++) memcpy(text + UUID_DIGITS_AT[i], hex_text[value[i]], 2);
    text[8] = text[13] = text[18] = text[23] = '-';
    return UUID_TEXT;
}

static size_t unpack_ip(const uint8_t *value, uint8_t *text) {
    uint32_t address;
    memcpy(&address, value, IP_BYTES);
    size_t length = 0;
    for (int shift = 24; shift >= 0; shift -= 8) {
        unsigned octet = address >> shift & 255;
        memcpy(text + length, octet_text[octet], 4);
        length += 2 + (octet > 9) + (octet > 99);
    }
    return length - 1;
}

/* Reads anything as some address, without a branch to mispredict, and keeps it if it prints as the same text. */
static bool pack_ip(const uint8_t *text, size_t length, uint8_t *value) {
    if (length > IP_TEXT) return false;
    uint32_t address = 0, octet = 0;
    for (size_t i = 0; i < length; i++) {
        uint32_t dot = -(uint32_t)(text[i] == '.');
        address = (address | (octet & dot)) << (8 & dot);
        octet = (octet * 10 + text[i] - '0') & ~dot;
    }
    address |= octet;
    memcpy(value, &address, IP_BYTES);
    uint8_t printed[IP_TEXT + 1];
    return unpack_ip(value, printed) == length && memcmp(printed, text, length) == 0;
}

static const Codec UUID = {UUID_BYTES, UUID_TEXT, pack_uuid, unpack_uuid};
static const Codec IP = {IP_BYTES, IP_TEXT, pack_ip, unpack_ip};

static inline bool pack_all(const Codec *codec, const Py_buffer *offsets, const Py_buffer *text, Py_ssize_t count,
                            uint8_t *values, uint8_t *packed) {
    for (Py_ssize_t i = 0; i < count; i++, values += codec->width) {
        int32_t span[2];
        memcpy(span, (const uint8_t *)offsets->buf + 4 * i, sizeof span);
        if (span[0] < 0 || span[0] > span[1] || span[1] > text->len) return false;
        packed[i] = codec->pack((const uint8_t *)text->buf + span[0], (size_t)(span[1] - span[0]), values);
        if (!packed[i]) memset(values, 0, codec->width);
    }
    return true;
}

/* (offsets, text, values out, packed flags out) */
static inline PyObject *pack(const Codec *codec, PyObject *args) {
    Py_buffer offsets, text, values, packed;
    if (!PyArg_ParseTuple(args, "y*y*w*w*", &offsets, &text, &values, &packed)) return NULL;
    Py_ssize_t count = packed.len;
    bool done = offsets.len / 4 > count && values.len / (Py_ssize_t)codec->width >= count &&
                pack_all(codec, &offsets, &text, count, values.buf, packed.buf);
    PyBuffer_Release(&offsets), PyBuffer_Release(&text), PyBuffer_Release(&values), PyBuffer_Release(&packed);
    return done ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "the buffers do not fit each other");
}

/* (values, offsets out, text out) */
static inline PyObject *unpack(const Codec *codec, PyObject *args) {
    Py_buffer values, offsets, text;
    if (!PyArg_ParseTuple(args, "y*w*w*", &values, &offsets, &text)) return NULL;
    Py_ssize_t count = values.len / (Py_ssize_t)codec->width;
    bool fits = offsets.len / 4 > count && text.len > count * (Py_ssize_t)codec->longest_text && text.len <= INT32_MAX;
    if (fits) {
        int32_t end = 0;
        memcpy(offsets.buf, &end, 4);
        for (Py_ssize_t i = 0; i < count; i++) {
            end += (int32_t)codec->unpack((const uint8_t *)values.buf + i * codec->width, (uint8_t *)text.buf + end);
            memcpy((uint8_t *)offsets.buf + 4 * (i + 1), &end, 4);
        }
    }
    PyBuffer_Release(&values), PyBuffer_Release(&offsets), PyBuffer_Release(&text);
    return fits ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "the buffers do not fit each other");
}

static PyObject *pack_uuids(PyObject *Py_UNUSED(module), PyObject *args) { return pack(&UUID, args); }
static PyObject *unpack_uuids(PyObject *Py_UNUSED(module), PyObject *args) { return unpack(&UUID, args); }
static PyObject *pack_ips(PyObject *Py_UNUSED(module), PyObject *args) { return pack(&IP, args); }
static PyObject *unpack_ips(PyObject *Py_UNUSED(module), PyObject *args) { return unpack(&IP, args); }

static PyMethodDef METHODS[] = {
    {"pack_uuids", pack_uuids, METH_VARARGS, NULL},
    {"unpack_uuids", unpack_uuids, METH_VARARGS, NULL},
    {"pack_ips", pack_ips, METH_VARARGS, NULL},
    {"unpack_ips", unpack_ips, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, .m_name = "kestrel.history._pack", .m_methods = METHODS};

PyMODINIT_FUNC PyInit__pack(void) {
    static const char HEX[] = "0123456789abcdef";
    for (int byte = 0; byte < 256; byte++) {
        char octet[5] = {0};
        snprintf(octet, sizeof octet, "%d.", byte);
        memcpy(octet_text[byte], octet, 4);
        hex_text[byte][0] = (uint8_t)HEX[byte >> 4];
        hex_text[byte][1] = (uint8_t)HEX[byte & 15];
        hex_value[byte] = NOT_HEX;
    }
    for (uint16_t digit = 0; digit < 16; digit++) hex_value[(uint8_t)HEX[digit]] = digit;
    return PyModule_Create(&MODULE);
}
