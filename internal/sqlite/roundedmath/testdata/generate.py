"""Prints reference results from mpmath: a function name, two arguments and the nearest float, in hexadecimal.

Usage: generate.py SAMPLE_COUNT [SEED]. reference.txt is the output for 8 samples.
"""
import math
import random
import sys
from collections.abc import Callable
from fractions import Fraction

import mpmath

mpmath.mp.prec = 2600
FUNCTIONS = {
    **{name: getattr(mpmath, name) for name in "exp log sin cos tan asin acos atan sinh cosh tanh asinh acosh atanh".split()},
    "log2": lambda x: mpmath.log(x, 2), "log10": lambda x: mpmath.log(x, 10),
}
BINARY_FUNCTIONS = {"pow": mpmath.power, "atan2": mpmath.atan2, "logbase": lambda base, x: mpmath.log(x, base)}
EDGE_ARGUMENTS = [5e-324, 2.0**-53, -2.0**-54, 2.0**-27, 1.0, -1.0, 1e15, 1e22, math.pi, math.pi / 2, 709.7, 710.4, -708.5, -745.1,
                  6381956970095103 * 2.0**797, sys.float_info.max]  # The last but one is the float nearest to a multiple of pi/2.
EDGE_PAIRS = [(9.0, 1.5), (27.0, 1 / 3), (10.0, 23.0), (262143.0, 3.0), (262141.0**2, 1.5), (2.0, -1074.0), (0.5, 1075.0), (-3.0, 35.0),
              (3 * 5e-324, 2.0), (-5e-324, -1e300), (1e300, 1e-300), (1 + 2.0**-52, 2.0**61), (10.0, 1000.0), (5e-324, 0.99), (-1.0, 1e300)]


def draw_arguments() -> list[float]:
    """Returns one argument of each kind."""
    sign = random.choice((-1, 1))
    return [random.uniform(-1, 1), random.uniform(0, 50), random.uniform(-746, 711), float(random.randrange(-30, 300)),
            sign * 2 ** random.uniform(-60, 60), sign * 2 ** random.uniform(-1074, 1023.9),
            sign * (1 + random.uniform(-1, 1) * 2 ** random.uniform(-53, 0)), int(2 ** random.uniform(0, 48)) * math.pi / 2]


def round_to_float(value: mpmath.mpf) -> float:
    if abs(value) > mpmath.mpf(2) ** 1100 or abs(value) < mpmath.mpf(2) ** -1100:
        return float(value)
    with mpmath.workprec(2500):  # It makes an exact midpoint exact.
        sign, mantissa, exponent, _ = (+value)._mpf_
    try:
        return (-1) ** sign * float(int(mantissa) * Fraction(2) ** exponent)
    except OverflowError:
        return (-1) ** sign * math.inf


def print_case(name: str, function: Callable[..., mpmath.mpf | mpmath.mpc], *arguments: float) -> None:
    if 0 in arguments or name in ("exp", "sinh", "cosh", "tanh") and abs(arguments[0]) > 1e6 or name == "logbase" and (min(arguments) < 0 or arguments[0] == 1):
        return
    value = function(*map(mpmath.mpf, arguments))
    if isinstance(value, mpmath.mpf):  # Outside the domain it is complex.
        print(name, arguments[0].hex(), arguments[-1].hex(), round_to_float(value).hex())


random.seed(int(sys.argv[2]) if len(sys.argv) > 2 else 1)
samples = range(int(sys.argv[1]))
for name, function in FUNCTIONS.items():
    for x in EDGE_ARGUMENTS + [x for _ in samples for x in draw_arguments()]:
        print_case(name, function, x)
for name, function in BINARY_FUNCTIONS.items():
    for x, y in EDGE_PAIRS + [(x, random.choice(draw_arguments())) for _ in samples for x in draw_arguments() * 3]:
        print_case(name, function, x, y)
