package roundedmath

import (
	"math"
	"math/big"
	"sync"
)

const (
	workingBits = 320
	// resultBits are those of a result that are certain.
	resultBits = 256
	// reductionBits leave workingBits of the remainder of any float64 after its division by π/2.
	reductionBits = 1536
	// halvingCount shortens the series of an argument below 1.
	halvingCount = 16
)

// bigNumber implements number. Its value never changes, and an operation has the higher precision of its operands.
type bigNumber struct{ value *big.Float }

func newBigNumber(x float64) bigNumber {
	return bigNumber{new(big.Float).SetPrec(workingBits).SetFloat64(x)}
}

func (n bigNumber) withPrecision(bitCount uint) bigNumber {
	return bigNumber{new(big.Float).SetPrec(bitCount).Set(n.value)}
}

// round first drops the uncertain bits, so that a power which is exactly a midpoint rounds to even.
func (n bigNumber) round() float64 { return roundToFloat(n.withPrecision(resultBits).value) }

func (n bigNumber) add(other bigNumber) bigNumber {
	return bigNumber{new(big.Float).Add(n.value, other.value)}
}

func (n bigNumber) subtract(other bigNumber) bigNumber {
	return bigNumber{new(big.Float).Sub(n.value, other.value)}
}

func (n bigNumber) multiply(other bigNumber) bigNumber {
	return bigNumber{new(big.Float).Mul(n.value, other.value)}
}

func (n bigNumber) divide(other bigNumber) bigNumber {
	return bigNumber{new(big.Float).Quo(n.value, other.value)}
}

func (n bigNumber) scale(exponent int) bigNumber {
	return bigNumber{new(big.Float).SetMantExp(n.value, exponent)}
}

func (n bigNumber) computeSqrt() bigNumber { return bigNumber{new(big.Float).Sqrt(n.value)} }

func (n bigNumber) approximate() float64 { return roundToFloat(n.value) }

func (n bigNumber) splitExponent() (bigNumber, int) {
	fraction := new(big.Float)
	exponent := n.value.MantExp(fraction)
	return bigNumber{fraction}, exponent
}

func (bigNumber) convert(x float64) bigNumber { return newBigNumber(x) }
func (bigNumber) getLn2() bigNumber           { return getBigConstants().ln2 }
func (bigNumber) getLn10() bigNumber          { return getBigConstants().ln10 }
func (bigNumber) getStepCount() int           { return 3 }

// sumSeries adds first and the later terms, until they no longer matter. Term i is term i-1 times factor times getRatio(i).
func sumSeries(first, factor bigNumber, getRatio func(index int64) (numerator, denominator int64)) bigNumber {
	sum, term := new(big.Float).Copy(first.value), new(big.Float).Copy(first.value)
	var product, integer big.Float
	for index := int64(1); term.Sign() != 0 && term.MantExp(nil) > sum.MantExp(nil)-int(sum.Prec()); index++ {
		numerator, denominator := getRatio(index)
		product.Mul(term, factor.value)
		term.Mul(&product, integer.SetInt64(numerator))
		sum.Add(sum, term.Quo(term, integer.SetInt64(denominator)))
	}
	return bigNumber{sum}
}

// computeInverseTangent returns atan(1/divisor) if sign is -1, and atanh(1/divisor) if it is 1.
func computeInverseTangent(divisor, sign float64, bitCount uint) bigNumber {
	x := newBigNumber(1).withPrecision(bitCount).divide(newBigNumber(divisor))
	return sumSeries(x, x.multiply(x).multiply(newBigNumber(sign)), func(index int64) (int64, int64) { return 2*index - 1, 2*index + 1 })
}

type bigConstants struct{ ln2, ln10, halfPi bigNumber }

var getBigConstants = sync.OnceValue(func() bigConstants {
	ln2 := computeInverseTangent(3, 1, workingBits).scale(1)
	quarterPi := computeInverseTangent(2, -1, reductionBits).add(computeInverseTangent(3, -1, reductionBits))
	// 10 = 8 * 5/4, and log(5/4) = 2 atanh(1/9).
	ln10 := ln2.multiply(newBigNumber(3)).add(computeInverseTangent(9, 1, workingBits).scale(1))
	return bigConstants{ln2: ln2, ln10: ln10, halfPi: quarterPi.scale(1)}
})

func (n bigNumber) computeExp() bigNumber {
	exponent := math.Round(n.approximate() / math.Ln2)
	remainder := n.subtract(n.getLn2().multiply(newBigNumber(exponent)))
	return remainder.computeExpMinusOne().add(newBigNumber(1)).scale(int(exponent))
}

func (n bigNumber) computeExpMinusOne() bigNumber {
	if math.Abs(n.approximate()) > 1 {
		return n.computeExp().subtract(newBigNumber(1))
	}
	x, two := n.scale(-halvingCount), newBigNumber(2)
	result := sumSeries(x, x, func(index int64) (int64, int64) { return 1, index + 1 })
	for range halvingCount {
		result = result.multiply(result.add(two))
	}
	return result
}

// computeSinCos requires n >= 0.
func (n bigNumber) computeSinCos() (sin, cos bigNumber) {
	halfPi, one := getBigConstants().halfPi, newBigNumber(1)
	quadrant, _ := n.divide(halfPi).add(newBigNumber(0.5)).value.Int(nil)
	x := n.subtract(halfPi.multiply(bigNumber{new(big.Float).SetInt(quadrant)})).withPrecision(workingBits)
	sin = sumSeries(x, x.multiply(x), func(index int64) (int64, int64) { return -1, 2 * index * (2*index + 1) })
	cos = one.subtract(sin.multiply(sin)).computeSqrt()
	for range quadrant.Bit(0) + 2*quadrant.Bit(1) {
		sin, cos = cos, bigNumber{new(big.Float).Neg(sin.value)}
	}
	return sin, cos
}
