#pragma once

#include "base.h"

/* Reads epoch milliseconds or RFC 3339 from NUL-terminated text. Returns NULL, or what is wrong and how to fix it. */
const char *parse_time(Slice text, int64_t *time);
