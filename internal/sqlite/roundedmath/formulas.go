package roundedmath

import "math"

// number is an arithmetic with more precision than float64. The formulas avoid cancellation,
// so each keeps the relative error of the operations, except that pow multiplies it by up to 746.
type number[T any] interface {
	add(T) T
	subtract(T) T
	multiply(T) T
	divide(T) T
	// scale multiplies by 2^exponent.
	scale(exponent int) T
	computeSqrt() T
	computeExp() T
	computeExpMinusOne() T
	computeSinCos() (sin, cos T)
	// approximate returns the nearest float64.
	approximate() float64
	// splitExponent returns a fraction in [0.5, 1), and its exponent of 2.
	splitExponent() (fraction T, exponent int)

	// The remaining methods ignore their receiver.

	convert(float64) T
	getLn2() T
	getLn10() T
	// getStepCount returns the number of Newton steps from the precision of float64 to that of T.
	getStepCount() int
}

var (
	expFormula     = formula{computeExp[doubleDouble], computeExp[bigNumber]}
	logFormula     = formula{computeLog[doubleDouble], computeLog[bigNumber]}
	log2Formula    = formula{computeLog2[doubleDouble], computeLog2[bigNumber]}
	log10Formula   = formula{computeLog10[doubleDouble], computeLog10[bigNumber]}
	logBaseFormula = formula{computeLogBase[doubleDouble], computeLogBase[bigNumber]}
	powFormula     = formula{computePow[doubleDouble], computePow[bigNumber]}
	sinFormula     = formula{computeSin[doubleDouble], computeSin[bigNumber]}
	cosFormula     = formula{computeCos[doubleDouble], computeCos[bigNumber]}
	tanFormula     = formula{computeTan[doubleDouble], computeTan[bigNumber]}
	asinFormula    = formula{computeAsin[doubleDouble], computeAsin[bigNumber]}
	acosFormula    = formula{computeAcos[doubleDouble], computeAcos[bigNumber]}
	atan2Formula   = formula{computeAtan2[doubleDouble], computeAtan2[bigNumber]}
	sinhFormula    = formula{computeSinh[doubleDouble], computeSinh[bigNumber]}
	coshFormula    = formula{computeCosh[doubleDouble], computeCosh[bigNumber]}
	tanhFormula    = formula{computeTanh[doubleDouble], computeTanh[bigNumber]}
	asinhFormula   = formula{computeAsinh[doubleDouble], computeAsinh[bigNumber]}
	acoshFormula   = formula{computeAcosh[doubleDouble], computeAcosh[bigNumber]}
	atanhFormula   = formula{computeAtanh[doubleDouble], computeAtanh[bigNumber]}
)

func computeExp[T number[T]](x, _ T) T { return x.computeExp() }

func computePow[T number[T]](x, y T) T { return computeLog(x, x).multiply(y).computeExp() }

func computeLog[T number[T]](x, _ T) T {
	fraction, exponent := x.splitExponent()
	if fraction.approximate() < math.Sqrt2/2 {
		fraction, exponent = fraction.scale(1), exponent-1
	}
	return refineLog1p(fraction.subtract(x.convert(1))).add(x.getLn2().multiply(x.convert(float64(exponent))))
}

// refineLog1p returns log(1 + x) for |x| < 0.5, by Newton's method.
func refineLog1p[T number[T]](x T) T {
	result, slope := x.convert(math.Log1p(x.approximate())), x.add(x.convert(1))
	for range x.getStepCount() {
		result = result.add(x.subtract(result.computeExpMinusOne()).divide(slope))
	}
	return result
}

// computeLog1p returns log(1 + x) for x >= 0.
func computeLog1p[T number[T]](x T) T {
	if x.approximate() < 0.5 {
		return refineLog1p(x)
	}
	return computeLog(x.add(x.convert(1)), x)
}

func computeLog2[T number[T]](x, _ T) T { return computeLog(x, x).divide(x.getLn2()) }

func computeLog10[T number[T]](x, _ T) T { return computeLog(x, x).divide(x.getLn10()) }

func computeLogBase[T number[T]](base, x T) T { return computeLog(x, x).divide(computeLog(base, base)) }

func computeSin[T number[T]](x, _ T) T {
	sin, _ := x.computeSinCos()
	return sin
}

func computeCos[T number[T]](x, _ T) T {
	_, cos := x.computeSinCos()
	return cos
}

func computeTan[T number[T]](x, _ T) T {
	sin, cos := x.computeSinCos()
	return sin.divide(cos)
}

// computeAtan2 requires y >= 0. Each step adds the tangent of the remaining angle.
func computeAtan2[T number[T]](y, x T) T {
	angle := x.convert(math.Atan2(y.approximate(), x.approximate()))
	for range x.getStepCount() {
		sin, cos := angle.computeSinCos()
		angle = angle.add(y.multiply(cos).subtract(x.multiply(sin)).divide(x.multiply(cos).add(y.multiply(sin))))
	}
	return angle
}

// computeComplement returns sqrt(1 - x^2).
func computeComplement[T number[T]](x T) T {
	return x.convert(1).subtract(x).multiply(x.convert(1).add(x)).computeSqrt()
}

func computeAsin[T number[T]](x, _ T) T { return computeAtan2(x, computeComplement(x)) }

func computeAcos[T number[T]](x, _ T) T { return computeAtan2(computeComplement(x), x) }

func computeSinh[T number[T]](x, _ T) T {
	growth := x.computeExpMinusOne()
	return growth.add(growth.divide(growth.add(x.convert(1)))).scale(-1)
}

func computeCosh[T number[T]](x, _ T) T {
	power := x.computeExp()
	return power.add(x.convert(1).divide(power)).scale(-1)
}

func computeTanh[T number[T]](x, _ T) T {
	growth := x.scale(1).computeExpMinusOne()
	return growth.divide(growth.add(x.convert(2)))
}

func computeAsinh[T number[T]](x, _ T) T {
	square := x.multiply(x)
	return computeLog1p(x.add(square.divide(square.add(x.convert(1)).computeSqrt().add(x.convert(1)))))
}

func computeAcosh[T number[T]](x, _ T) T {
	excess := x.subtract(x.convert(1))
	return computeLog1p(excess.add(excess.multiply(x.add(x.convert(1))).computeSqrt()))
}

func computeAtanh[T number[T]](x, _ T) T {
	return computeLog1p(x.scale(1).divide(x.convert(1).subtract(x))).scale(-1)
}
