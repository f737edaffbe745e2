package workload

import (
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
)

const (
	vocabularySize = 8192
	// keyMultiplier is a prime that scatters the frequent keys over the table.
	keyMultiplier = 2654435761
)

// getWordTable returns words with repetitions, so that a uniform index selects a Zipf-distributed word.
var getWordTable = sync.OnceValue(func() *[1 << 16]string {
	g := newGenerator(0)
	vocabulary := make([]string, vocabularySize)
	for index := range vocabulary {
		word := make([]byte, 3+g.random.IntN(8))
		for offset := range word {
			word[offset] = byte('a' + g.random.IntN(26))
		}
		vocabulary[index] = string(word) + " "
	}
	var table [1 << 16]string
	for index := range table {
		table[index] = vocabulary[g.drawRank(vocabularySize)]
	}
	return &table
})

// generator draws the keys and values of a table with rowCount initial rows.
type generator struct {
	source   *rand.PCG
	random   *rand.Rand
	rowCount int64
}

func newGenerator(rowCount int64) *generator {
	source := rand.NewPCG(0, 0)
	return &generator{source: source, random: rand.New(source), rowCount: rowCount}
}

// drawRank returns a value in [0, count) with a probability about proportional to 1/(value+1).
func (g *generator) drawRank(count int64) int64 {
	return min(count, int64(math.Pow(float64(count+1), g.random.Float64()))) - 1
}

// drawKey returns a Zipf-distributed row id in [1, rowCount].
func (g *generator) drawKey() int64 {
	return int64(uint64(g.drawRank(g.rowCount))*keyMultiplier%uint64(g.rowCount)) + 1
}

func (g *generator) drawInteger() int64 { return g.random.Int64N(1e9) }

func (g *generator) drawIdentifier() string {
	return strconv.FormatUint(g.random.Uint64(), 16) + strconv.FormatUint(g.random.Uint64(), 16)
}

// drawText returns byteCount bytes of Zipf-distributed words.
func (g *generator) drawText(byteCount int) string {
	table := getWordTable()
	var text strings.Builder
	text.Grow(byteCount + 16)
	for text.Len() < byteCount {
		text.WriteString(table[uint16(g.source.Uint64())])
	}
	return text.String()[:byteCount]
}
