"""How a check says that a promise is broken."""


class Broken(AssertionError):
    pass


def require(condition, promise, *facts):
    if not condition:
        raise Broken(f"{promise}: {facts}")
