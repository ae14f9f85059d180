/* Makes frames' headers, and checks a read that is one whole frame. `frames.py` describes the format, and cuts all other
 * reads. Each message finds the caches cold, so one small function costs far less than two libraries do. */
#include "base.h"

typedef struct {
    uint8_t version, kind, unused[2];
    uint32_t length, topic, call;
    uint64_t checksum;
} Header;

_Static_assert(sizeof(Header) == 24, "a header has no padding");

static uint64_t checksum_of(const Header *header, const uint8_t *body) {
    return XXH3_64bits_withSeed(body, header->length, XXH3_64bits(header, offsetof(Header, checksum)));
}

static PyObject *header_for(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    if (count != 5 || !PyBytes_Check(args[4])) return PyErr_Format(PyExc_TypeError, "it takes four numbers, and bytes");
    Slice body = slice_of(args[4]);
    size_t fields[4];
    for (int i = 0; i < 4; i++)
        if ((fields[i] = PyLong_AsSize_t(args[i])) == SIZE_MAX && PyErr_Occurred()) return NULL;
    if ((fields[0] | fields[1]) > UINT8_MAX || (fields[2] | fields[3] | body.size) > UINT32_MAX)
        return PyErr_Format(PyExc_OverflowError, "a frame's header can't hold this");
    Header header = {fields[0], fields[1], {0}, body.size, fields[2], fields[3]};
    header.checksum = checksum_of(&header, body.at);
    return PyBytes_FromStringAndSize((const char *)&header, sizeof header);
}

static PyObject *whole_frame(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    if (count != 3) return PyErr_Format(PyExc_TypeError, "it takes a read, and two numbers");
    size_t version = PyLong_AsSize_t(args[1]), limit = PyErr_Occurred() ? 0 : PyLong_AsSize_t(args[2]);
    Py_buffer view;
    if (PyErr_Occurred() || PyObject_GetBuffer(args[0], &view, PyBUF_SIMPLE) < 0) return NULL;
    Slice body = {view.buf, view.len};
    const uint8_t *start = take_bytes(&body, sizeof(Header));
    Header header = {0};
    if (start) memcpy(&header, start, sizeof header);
    bool is_sound = start && header.version == version && header.length == body.size && body.size <= limit &&
                    header.checksum == checksum_of(&header, body.at);
    PyObject *frame = is_sound ? Py_BuildValue("BIIy#", header.kind, header.topic, header.call, body.at, (Py_ssize_t)body.size)
                               : Py_NewRef(Py_None);
    return PyBuffer_Release(&view), frame;
}

static PyMethodDef functions[] = {
    {"header_for", (PyCFunction)header_for, METH_FASTCALL}, {"whole_frame", (PyCFunction)whole_frame, METH_FASTCALL}, {0},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "kestrel.net._frames", .m_methods = functions};

PyMODINIT_FUNC PyInit__frames(void) { return PyModule_Create(&definition); }
