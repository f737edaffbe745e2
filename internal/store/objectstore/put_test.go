package objectstore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestCreateOnlyPutDoesNotTakeAnEmptyObjectForItsOwnTornUpload(t *testing.T) {
	emulated, client := startEmulator(t)
	putObject(t, client, "key", nil)
	emulated.SetFaults(t, emulator.Rule{Fault: emulator.FaultUnavailable, Probability: new(0.5), Method: objectstore.MethodPut})
	for client.Stats().ReadBacks == 0 {
		_, err := client.Put(t.Context(), "key", []byte("content"), objectstore.PutOptions{IfAbsent: true})
		require.ErrorIs(t, err, objectstore.ErrPreconditionFailed)
	}
}
