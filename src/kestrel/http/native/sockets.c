/* Reads and answers many sockets in one call each. `sockets.py` owns them, and `_sockets.pyi` has the signatures. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <errno.h>
#include <stdbool.h>
#include <structmember.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#define READ_BYTES (128 * 1024)
#define HEAD_BYTES (17 * 1024) /* A whole TLS record */
#define DROPPED_FOR_ONE_READ 8 /* Dropping so many bytes costs about as much as reading one. */
#define EVENTS (EPOLLIN | EPOLLRDHUP | EPOLLET)
#define MOST_READY 64
#define COST_OF_READ 2048 /* In bytes, so that small requests fill a pass too. */

typedef struct {
    PyObject_HEAD
    /* The head that the client repeats, before and after the digits of its Content-Length. */
    PyObject *before, *after;
    PyObject *tls;
    Py_ssize_t unwanted_bytes;
    int descriptor;
    char waiting, unsettled, used, reads_only_head;
} Socket;

static void socket_dealloc(Socket *self) {
    Py_XDECREF(self->before), Py_XDECREF(self->after), Py_XDECREF(self->tls);
    Py_TYPE(self)->tp_free(self);
}

#define MEMBER(name, type) {#name, type, offsetof(Socket, name), 0, NULL}
static PyMemberDef members[] = {
    MEMBER(before, T_OBJECT_EX), MEMBER(after, T_OBJECT_EX), MEMBER(tls, T_OBJECT), MEMBER(descriptor, T_INT),
    MEMBER(waiting, T_BOOL), MEMBER(unsettled, T_BOOL), MEMBER(used, T_BOOL),
    MEMBER(unwanted_bytes, T_PYSSIZET), MEMBER(reads_only_head, T_BOOL), {0},
};

/* An error counts as nothing sent. Python finds it again when it retries. */
static ssize_t send_bytes(const Socket *socket, PyObject *data) {
    if (!PyBytes_Check(data)) return 0;
    ssize_t sent = send(socket->descriptor, PyBytes_AS_STRING(data), Py_SIZE(data), MSG_DONTWAIT | MSG_NOSIGNAL);
    return Py_MAX(sent, 0);
}

static PyObject *socket_send(Socket *self, PyObject *data) { return PyLong_FromSsize_t(send_bytes(self, data)); }

static PyMethodDef methods[] = {{"send", (PyCFunction)socket_send, METH_O, NULL}, {0}};

static PyTypeObject SocketType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "kestrel.http._sockets.Socket", .tp_basicsize = sizeof(Socket), .tp_new = PyType_GenericNew,
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE, .tp_dealloc = (destructor)socket_dealloc, .tp_members = members,
    .tp_methods = methods,
};

/* Where `expected` ends, if the input begins with it. It takes constant time, since a head holds a token. */
static const char *skip(const char *at, const char *end, PyObject *expected) {
    if (!expected || !PyBytes_Check(expected) || end - at < PyBytes_GET_SIZE(expected)) return NULL;
    char difference = 0;
    for (Py_ssize_t i = 0; i < PyBytes_GET_SIZE(expected); i++) difference |= at[i] ^ PyBytes_AS_STRING(expected)[i];
    return difference ? NULL : at + PyBytes_GET_SIZE(expected);
}

/* Where the body begins, if the input is exactly one request with the socket's head. */
static const char *find_body(const Socket *socket, const char *at, const char *end) {
    const char *digits = at = skip(at, end, socket->before);
    long length = 0;
    while (at && at < end && at < digits + 7 && *at >= '0' && *at <= '9') length = 10 * length + *at++ - '0';
    at = at == digits ? NULL : skip(at, end, socket->after);
    return at && end - at == length ? at : NULL;
}

/* Takes the reference to `item`, which may be NULL after an error. */
static bool append(PyObject *list, PyObject *item) {
    bool appended = item && PyList_Append(list, item) == 0;
    Py_XDECREF(item);
    return appended;
}

static bool has_tls(const Socket *socket) { return socket->tls && socket->tls != Py_None; }

static PyObject *decrypt_name, *encrypt_name;

/* Appends the input to one of the lists. A negative size stands for an error. */
static bool sort_input(Socket *socket, const char *input, ssize_t size, PyObject *senders, PyObject *bodies,
                       PyObject *others) {
    socket->waiting = true; /* Later input stays in the kernel, behind what is read now. */
    const char *body = size > 0 && size < READ_BYTES ? find_body(socket, input, input + size) : NULL;
    if (!body) return append(others, Py_BuildValue("Oy#", socket, size < 0 ? NULL : input, size));
    socket->used = true;
    return append(bodies, PyBytes_FromStringAndSize(body, input + size - body)) && append(senders, Py_NewRef(socket));
}

/* The same for TLS records, which the socket's session opens. Part of a record is no input yet. */
static bool sort_records(Socket *socket, const char *input, ssize_t size, PyObject *senders, PyObject *bodies,
                         PyObject *others) {
    Py_INCREF(socket);
    PyObject *records = PyMemoryView_FromMemory((char *)input, size, PyBUF_READ);
    PyObject *content = records ? PyObject_CallMethodOneArg(socket->tls, decrypt_name, records) : NULL;
    Py_buffer *view = content && PyMemoryView_Check(content) ? PyMemoryView_GET_BUFFER(content) : NULL;
    const char *text = view ? view->buf : NULL;
    size = view ? view->len : -1;
    if (size < 0 && PyErr_ExceptionMatches(PyExc_Exception)) PyErr_Clear();
    bool sorted = !PyErr_Occurred() && (!size || sort_input(socket, text, size, senders, bodies, others));
    Py_XDECREF(records), Py_XDECREF(content), Py_DECREF(socket);
    return sorted;
}

static PyObject *read_requests(PyObject *module, PyObject *args) {
    struct epoll_event ready[MOST_READY]; /* Not static, since other threads run while OpenSSL does. */
    char input[READ_BYTES];
    PyObject *sockets, *senders, *bodies, *others;
    Py_ssize_t room;
    int poller;
    if (!PyArg_ParseTuple(args, "iO!nO!O!O!", &poller, &PyDict_Type, &sockets, &room, &PyList_Type, &senders,
                          &PyList_Type, &bodies, &PyList_Type, &others))
        return NULL;
    /* The poller is edge-triggered, so every socket that it names must be read. Asking for few at a time bounds that. */
    for (int count = 0, most = 0; count == most && room > 0;) {
        most = (int)Py_MIN(MOST_READY, 1 + room / READ_BYTES);
        count = epoll_wait(poller, ready, most, 0);
        for (int i = 0; i < count; i++) {
            PyObject *descriptor = PyLong_FromLong(ready[i].data.fd);
            PyObject *found = descriptor ? PyDict_GetItemWithError(sockets, descriptor) : NULL;
            Py_XDECREF(descriptor);
            if (PyErr_Occurred()) return NULL;
            if (!found || !PyObject_TypeCheck(found, &SocketType)) continue;
            Socket *socket = (Socket *)found;
            socket->unsettled |= socket->waiting || ready[i].events != EPOLLIN;
            if (socket->waiting) continue;
            ssize_t wanted = socket->reads_only_head ? HEAD_BYTES : READ_BYTES, size = 1;
            while (socket->unwanted_bytes > 0 && size > 0) {
                size = Py_MIN(socket->unwanted_bytes, READ_BYTES);
                size = recv(socket->descriptor, input, size, MSG_DONTWAIT | MSG_TRUNC); /* TCP drops it uncopied. */
                if (size > 0) socket->unwanted_bytes -= size, room -= size / DROPPED_FOR_ONE_READ;
            }
            if (size > 0) size = recv(socket->descriptor, input, wanted, MSG_DONTWAIT);
            if (size < 0 && errno == EAGAIN) continue;
            socket->unsettled |= size == wanted;
            room -= size + COST_OF_READ;
            if (!(size > 0 && has_tls(socket) ? sort_records : sort_input)(socket, input, size, senders, bodies, others))
                return NULL;
            if (socket->unsettled && !socket->waiting) /* Python hears nothing, so it won't ask for what is left. */
                epoll_ctl(poller, EPOLL_CTL_MOD, socket->descriptor, &(struct epoll_event){EVENTS, ready[i].data});
        }
    }
    return PyBool_FromLong(room <= 0);
}

/* A new reference to what must be sent for this answer, or to None if that is left to Python. */
static PyObject *output_for(PyObject *exchange, PyObject *answer) {
    Socket *socket = (Socket *)exchange;
    if (!PyObject_TypeCheck(socket, &SocketType) || socket->unsettled || !PyBytes_Check(answer)) Py_RETURN_NONE;
    return has_tls(socket) ? PyObject_CallMethodOneArg(socket->tls, encrypt_name, answer) : Py_NewRef(answer);
}

static bool has_passed(double uptime) {
    struct timespec now;
    return uptime < INFINITY && (clock_gettime(CLOCK_BOOTTIME, &now) || now.tv_sec + 1e-9 * now.tv_nsec > uptime);
}

/* OpenSSL's code and the kernel's evict each other from the processor's caches, so each takes all sockets in a row. */
static PyObject *write_answers(PyObject *module, PyObject *args) {
    PyObject *exchanges, *answers;
    double deadline = INFINITY;
    if (!PyArg_ParseTuple(args, "O!O!|d", &PyList_Type, &exchanges, &PyList_Type, &answers, &deadline)) return NULL;
    Py_ssize_t count = Py_MIN(PyList_GET_SIZE(exchanges), PyList_GET_SIZE(answers));
    PyObject *outputs = PyList_New(count), *left = outputs ? PyList_New(0) : NULL;
    for (Py_ssize_t i = 0; left && i < count; i++) {
        PyList_SET_ITEM(outputs, i, output_for(PyList_GET_ITEM(exchanges, i), PyList_GET_ITEM(answers, i)));
        if (!PyList_GET_ITEM(outputs, i)) Py_CLEAR(left);
    }
    for (Py_ssize_t i = 0; left && i < count; i++) {
        Socket *socket = (Socket *)PyList_GET_ITEM(exchanges, i);
        PyObject *data = PyList_GET_ITEM(outputs, i);
        if (!PyBytes_Check(data)) {
            if (!append(left, Py_BuildValue("nO", i, Py_None))) Py_CLEAR(left);
            continue;
        }
        ssize_t sent = has_passed(deadline) ? 0 : send_bytes(socket, data), rest = Py_SIZE(data) - sent;
        socket->waiting = false;
        if (rest && !append(left, Py_BuildValue("ny#", i, PyBytes_AS_STRING(data) + sent, rest))) Py_CLEAR(left);
    }
    Py_XDECREF(outputs);
    return left;
}

static PyMethodDef functions[] = {
    {"read_requests", read_requests, METH_VARARGS, NULL}, {"write_answers", write_answers, METH_VARARGS, NULL}, {0},
};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, .m_name = "kestrel.http._sockets", .m_size = -1, .m_methods = functions,
};

PyMODINIT_FUNC PyInit__sockets(void) {
    decrypt_name = PyUnicode_InternFromString("decrypt_briefly");
    encrypt_name = PyUnicode_InternFromString("encrypt");
    PyObject *module = decrypt_name && encrypt_name ? PyModule_Create(&definition) : NULL;
    if (module && PyModule_AddType(module, &SocketType) < 0) Py_CLEAR(module);
    return module;
}
