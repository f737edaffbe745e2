package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

// setEncryptionVariables takes "NAME=VALUE" pairs without the prefix BILBERRY_, and clears the other variables.
func setEncryptionVariables(t *testing.T, assignments string) {
	for assignment := range strings.FieldsSeq("STORE_ENCRYPTION= STORE_KMS_KEY_ID= TO_ENCRYPTION= TO_KMS_KEY_ID= " + assignments) {
		name, value, _ := strings.Cut(assignment, "=")
		t.Setenv("BILBERRY_"+name, value)
	}
}

func TestCommandsRefuseWeakerEncryptionThanTheClusters(t *testing.T) {
	store, record := memstore.New(), clusterrecord.NewRecord()
	record.Encryption = clusterrecord.Encryption{Algorithm: "aws:kms", KMSKeyID: "east"}
	_, err := clusterrecord.Create(t.Context(), store, record.NewMirrorRecord())
	require.NoError(t, err)
	for assignments, isAccepted := range map[string]bool{
		"":                      false,
		"TO_ENCRYPTION=AES256":  false,
		"TO_ENCRYPTION=aws:kms": false,
		"TO_ENCRYPTION=none":    true,
		"TO_ENCRYPTION=aws:kms TO_KMS_KEY_ID=west":                            true,
		"STORE_ENCRYPTION=aws:kms STORE_KMS_KEY_ID=east":                      true,
		"STORE_ENCRYPTION=aws:kms STORE_KMS_KEY_ID=east TO_ENCRYPTION=AES256": false,
	} {
		setEncryptionVariables(t, assignments)
		if err := checkEncryption(t.Context(), "to", memstore.New(), store); isAccepted {
			require.NoError(t, err, assignments)
		} else {
			require.ErrorContains(t, err, "BILBERRY_TO_ENCRYPTION=aws:kms", assignments)
		}
	}
}

func TestUploadsOfACommandHaveTheKeyOfTheirStore(t *testing.T) {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	setEncryptionVariables(t, "STORE_ENCRYPTION=aws:kms STORE_KMS_KEY_ID=east TO_KMS_KEY_ID=west")
	for flagName, expected := range map[string]string{"store": "aws:kms east", "to": "aws:kms west"} {
		headers := make(chan string, 1)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "/object") && len(headers) == 0 {
				headers <- request.Header.Get("X-Amz-Server-Side-Encryption") + " " + request.Header.Get("X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id")
			}
			writer.WriteHeader(http.StatusForbidden)
		}))
		t.Cleanup(server.Close)
		command := &cobra.Command{}
		command.SetContext(t.Context())
		addStoreFlag(command)
		store, err := openStoreURL(command, flagName, "s3://bucket?region=us-east-1&endpoint="+server.URL,
			objectstore.Options{AccessKeyID: "key", SecretAccessKey: "secret"})
		require.NoError(t, err)
		_, err = store.Put(t.Context(), "object", []byte("data"), objectstore.PutOptions{})
		require.Len(t, headers, 1, "%v", err)
		require.Equal(t, expected, <-headers)
	}
}
