package roundedmath

import (
	"math"
	"sync"
)

// maxRelativeError bounds that of every formula in double-double arithmetic, with a margin that a test checks.
const maxRelativeError = 0x1p-72

// doubleDouble implements number as the sum of two floats, of which high is the rounded sum. An operation
// returns notANumber, or overflows, for an argument at which it cannot keep its precision.
type doubleDouble struct{ high, low float64 }

var notANumber = doubleDouble{high: math.NaN()}

// hasCertainRounding reports whether every value within maxRelativeError of d rounds to d.high.
func (d doubleDouble) hasCertainRounding() bool {
	margin := d.high * maxRelativeError
	return isFinite(d.high) && d.high+(d.low+margin) == d.high && d.high+(d.low-margin) == d.high
}

func addExactly(x, y float64) doubleDouble {
	sum := x + y
	part := sum - x
	return doubleDouble{sum, (x - (sum - part)) + (y - part)}
}

// addOrdered is addExactly for |larger| >= |smaller|.
func addOrdered(larger, smaller float64) doubleDouble {
	sum := larger + smaller
	return doubleDouble{sum, smaller - (sum - larger)}
}

func multiplyExactly(x, y float64) doubleDouble {
	product := float64(x * y) // The conversion keeps the compiler from fusing the product with a later sum.
	return doubleDouble{product, math.FMA(x, y, -product)}
}

func (d doubleDouble) add(other doubleDouble) doubleDouble {
	highs, lows := addExactly(d.high, other.high), addExactly(d.low, other.low)
	sum := addOrdered(highs.high, highs.low+lows.high)
	return addOrdered(sum.high, sum.low+lows.low)
}

func (d doubleDouble) negate() doubleDouble { return doubleDouble{-d.high, -d.low} }

func (d doubleDouble) subtract(other doubleDouble) doubleDouble { return d.add(other.negate()) }

func (d doubleDouble) multiply(other doubleDouble) doubleDouble {
	product := multiplyExactly(d.high, other.high)
	return addOrdered(product.high, product.low+float64(d.high*other.low+d.low*other.high))
}

// addProduct returns d + x*y, where the product is at most half of d in magnitude, or d is zero.
func (d doubleDouble) addProduct(x, y doubleDouble) doubleDouble {
	product := multiplyExactly(x.high, y.high)
	sum := addOrdered(d.high, product.high)
	return addOrdered(sum.high, sum.low+(d.low+product.low+(x.high*y.low+x.low*y.high)))
}

func (d doubleDouble) divide(other doubleDouble) doubleDouble {
	quotient := d.high / other.high
	remainder := math.FMA(-quotient, other.high, d.high) + (d.low - quotient*other.low)
	return addOrdered(quotient, remainder/other.high)
}

func (d doubleDouble) scale(exponent int) doubleDouble {
	const mantissaBits, exponentBias = 52, 1023
	factor := math.Float64frombits(uint64(exponent+exponentBias) << mantissaBits) // requires a normal number
	return doubleDouble{d.high * factor, d.low * factor}
}

func (d doubleDouble) computeSqrt() doubleDouble {
	root := math.Sqrt(d.high)
	if root == 0 {
		return d
	}
	return addOrdered(root, (math.FMA(-root, root, d.high)+d.low)/(2*root))
}

func (d doubleDouble) approximate() float64 { return d.high }

func (d doubleDouble) splitExponent() (doubleDouble, int) {
	fraction, exponent := math.Frexp(d.high)
	return doubleDouble{fraction, math.Ldexp(d.low, -exponent)}, exponent
}

// The compiler evaluates constant expressions exactly, so each later part is what the earlier ones lack.
const (
	ln2High    = 0x1.62e42fefa39efp-1
	ln10High   = 0x1.26bb1bbb55516p1
	halfPiHigh = 0x1.921fb54442d18p0
	halfPiLow  = 0x1.1a62633145c07p-54
	halfPiRest = math.Pi/2 - halfPiHigh - halfPiLow
	sixthHigh  = 0x1.5555555555555p-3
)

var (
	one   = doubleDouble{high: 1}
	half  = doubleDouble{high: 0.5}
	sixth = doubleDouble{sixthHigh, 1.0/6 - sixthHigh}
)

func (doubleDouble) convert(x float64) doubleDouble { return doubleDouble{high: x} }
func (doubleDouble) getLn2() doubleDouble           { return doubleDouble{ln2High, math.Ln2 - ln2High} }
func (doubleDouble) getLn10() doubleDouble          { return doubleDouble{ln10High, math.Ln10 - ln10High} }
func (doubleDouble) getStepCount() int              { return 1 }

const (
	tableBits = 8
	tableSize = 1 << tableBits
)

// tableEntry i has 2^(i/tableSize), and the sine and cosine of i/tableSize.
type tableEntry struct{ power, sin, cos doubleDouble }

var getTable = sync.OnceValue(func() *[tableSize]tableEntry {
	var table [tableSize]tableEntry
	for index := range table {
		x := newBigNumber(float64(index) / tableSize)
		sin, cos := x.computeSinCos()
		table[index] = tableEntry{power: narrow(x.multiply(x.getLn2()).computeExp()), sin: narrow(sin), cos: narrow(cos)}
	}
	return &table
})

func narrow(x bigNumber) doubleDouble {
	high := x.approximate()
	return doubleDouble{high, x.subtract(newBigNumber(high)).approximate()}
}

// reduceExp returns step and growth with exp(d) = 2^(step/tableSize) * (1 + growth).
func (d doubleDouble) reduceExp() (step int, growth doubleDouble) {
	// The low part of a smaller result loses bits, and a larger result overflows.
	const minArgument, maxArgument = -640, 709
	if isInRange := d.high > minArgument && d.high < maxArgument; !isInRange {
		return 0, notANumber
	}
	multiple := math.RoundToEven(d.high * (tableSize / math.Ln2))
	x := d.subtract(d.getLn2().multiply(doubleDouble{high: multiple / tableSize}))
	// |x| < 2^-9.5, so float64 suffices for the terms from x^5 on.
	tail := 1.0/120 + x.high*(1.0/720+x.high*(1.0/5040+x.high*(1.0/40320+x.high*(1.0/362880))))
	series := half.addProduct(x, sixth.addProduct(x, sixth.scale(-2).addProduct(x, doubleDouble{high: tail})))
	return int(multiple), x.addProduct(x.multiply(x), series)
}

func expandExp(step int, growth doubleDouble) doubleDouble {
	power := getTable()[step&(tableSize-1)].power
	return power.addProduct(power, growth).scale(step >> tableBits)
}

func (d doubleDouble) computeExp() doubleDouble { return expandExp(d.reduceExp()) }

func (d doubleDouble) computeExpMinusOne() doubleDouble {
	step, growth := d.reduceExp()
	if step == 0 {
		return growth
	}
	return expandExp(step, growth).subtract(one)
}

// computeSinCos requires d >= 0.
func (d doubleDouble) computeSinCos() (sin, cos doubleDouble) {
	quadrant := math.RoundToEven(d.high * (2 / math.Pi))
	x := d.subtract(multiplyExactly(quadrant, halfPiHigh)).subtract(multiplyExactly(quadrant, halfPiLow)).
		subtract(doubleDouble{high: quadrant * halfPiRest})
	// The absolute error of x is about quadrant * 2^-156.
	if isAccurate := quadrant < 0x1p45 && math.Abs(x.high) >= quadrant*0x1p-68; !isAccurate {
		return notANumber, notANumber
	}
	if x.high < 0 {
		sin, cos = x.negate().computeReducedSinCos()
		sin = sin.negate()
	} else {
		sin, cos = x.computeReducedSinCos()
	}
	for range int64(quadrant) % 4 {
		sin, cos = cos, sin.negate()
	}
	return sin, cos
}

// computeReducedSinCos requires 0 <= d < 0.99.
func (d doubleDouble) computeReducedSinCos() (sin, cos doubleDouble) {
	index := math.RoundToEven(d.high * tableSize)
	entry, x := &getTable()[int(index)], addExactly(d.high-index/tableSize, d.low)
	// |x| <= 2^-9, so float64 suffices for the terms from x^4 on.
	square := x.multiply(x).negate()
	sinTail := 1.0/120 + square.high*(1.0/5040+square.high*(1.0/362880))
	cosTail := 1.0/24 + square.high*(1.0/720+square.high*(1.0/40320))
	sinX := x.addProduct(x.multiply(square), sixth.addProduct(square, doubleDouble{high: sinTail}))
	cosX := one.addProduct(square, half.addProduct(square, doubleDouble{high: cosTail}))
	return entry.sin.multiply(cosX).add(entry.cos.multiply(sinX)), entry.cos.multiply(cosX).addProduct(entry.sin.negate(), sinX)
}
