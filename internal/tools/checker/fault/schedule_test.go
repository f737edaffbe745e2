package fault

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/tools/checker/driver"
	"bilberry.dev/bilberry/internal/tools/checker/history"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func drawRounds(seed uint64) (rounds []round) {
	drawn := newSchedule(seed, 5)
	for range drawn.episodes.elements {
		rounds = append(rounds, drawn.drawEpisode()...)
	}
	return rounds
}

func TestScheduleDependsOnlyOnTheSeed(t *testing.T) {
	first := drawRounds(1)
	assert.Equal(t, first, drawRounds(1))
	assert.NotEqual(t, first, drawRounds(2))
}

func TestOneCycleHasEveryFaultWithinTheLimitsOfThePromises(t *testing.T) {
	for seed := range uint64(50) {
		var names []string
		var storeFaults []emulator.Fault
		for _, current := range drawRounds(seed) {
			lossCount := 0
			for _, scheduled := range current.faults {
				names, storeFaults = append(names, scheduled.name), append(storeFaults, scheduled.rule.Fault)
				if scheduled.name == nameEmptyDisk || scheduled.name == nameOldDisk || scheduled.name == nameDamage {
					lossCount++
				}
			}
			assert.True(t, lossCount == 0 || lossCount == 1 && current.requiresRecovery, "seed %d has the round %+v", seed, current)
		}
		expected := newSchedule(seed, 5)
		assert.Subset(t, append(names, nameStaleOwner), expected.names.elements)
		assert.Subset(t, names, expected.episodes.elements)
		assert.Subset(t, storeFaults, emulator.ListFaults())
	}
}

func TestEveryObjectKindIsDamagedDuringEveryFaultClass(t *testing.T) {
	for seed := range uint64(50) {
		drawn := newSchedule(seed, 5)
		var objectKinds []string
		for range 4 * len(drawn.episodes.elements) {
			rounds := drawn.drawEpisode()
			faults := rounds[len(rounds)-1].faults
			if faults[0].name != nameDamage {
				continue
			}
			damage := faults[0]
			var activeClasses []history.FaultClass
			for _, other := range faults[1:] {
				if other.offset < damage.offset && damage.offset < other.offset+other.duration {
					activeClasses = append(activeClasses, other.getClass())
				}
				assert.NotContains(t, []string{nameEmptyDisk, nameOldDisk}, other.name, "seed %d", seed)
				if driver.IsRecordKind(damage.objectKind) {
					assert.NotContains(t, []emulator.Fault{emulator.FaultPartial, emulator.FaultFalseSuccess}, other.rule.Fault, "seed %d", seed)
				}
			}
			assert.Subset(t, activeClasses, []history.FaultClass{history.ClassProcess, history.ClassNetwork, history.ClassStore, history.ClassDisk})
			objectKinds = append(objectKinds, damage.objectKind)
		}
		assert.Subset(t, objectKinds, []string{
			driver.ObjectSnapshot, driver.ObjectSegment, driver.ObjectPack,
			driver.ObjectManifest, driver.ObjectNameBinding, driver.ObjectStreamIndex, driver.ObjectArchive,
		})
	}
}
