/* A strict, allocation-free JSON scanner. */
#pragma once

#include "base.h"

typedef struct {
    const uint8_t *at, *end;
    /* The text is not JSON, and the scanner has stopped. */
    const char *error;
    /* The structure is intact, but the current event can't be accepted: bad Unicode, or too much nesting. */
    const char *flaw;
} Json;

typedef enum { JSON_NULL, JSON_STRING, JSON_INTEGER, JSON_DECIMAL, JSON_BOOLEAN, JSON_NESTED } JsonKind;

typedef struct {
    /* For a string, what lies between the quotes. */
    Slice text;
    JsonKind kind;
    bool escaped;
} JsonValue;

static inline bool json_is_space(uint8_t c) { return c <= ' ' && (c == ' ' || c == '\n' || c == '\r' || c == '\t'); }

/* Skips white space. Returns the next byte, or -1 at the end. */
static inline int json_peek(Json *json) {
    while (json->at < json->end && json_is_space(*json->at)) json->at++;
    return json->at < json->end ? *json->at : -1;
}

static inline bool json_take(Json *json, uint8_t c) {
    if (json_peek(json) != c) return false;
    json->at++;
    return true;
}

/* These return false once they have set `error`. `depth` is how many arrays and objects may still be opened. */
static inline bool json_fail(Json *json, const char *error) {
    json->error = error;
    return false;
}
bool json_value(Json *json, JsonValue *value, int depth);
/* Reads `"name": value`. */
bool json_member(Json *json, JsonValue *name, JsonValue *value, int depth);
/* Reads the `}` or `]` that must follow when there is no further comma. */
bool json_close(Json *json, uint8_t bracket);

/* Writes the text of a value that had no flaw, which takes at most `text.size` bytes. Returns the end. */
uint8_t *json_unescape(const JsonValue *value, uint8_t *out);
/* Writes a quoted string, which takes at most `6 * text.size + 2` bytes. Returns the end. */
uint8_t *json_quote(Slice text, uint8_t *out);
