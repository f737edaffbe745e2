// Package doctor checks what a node depends on: its store, clock, disk and certificate.
package doctor

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// maxClockOffset allows for the one-second resolution of the store's times.
	maxClockOffset         = 2 * time.Second
	minCertificateLifetime = 7 * 24 * time.Hour
)

// Check is the outcome of one check.
type Check struct {
	Name   string `json:"name"`
	OK     bool   `json:"ok"`
	Detail string `json:"detail"`
}

// NewCheck returns a failed Check if err is set, and else a passed one with the formatted detail.
func NewCheck(name string, err error, format string, arguments ...any) Check {
	if err != nil {
		return Check{Name: name, Detail: err.Error()}
	}
	return Check{Name: name, OK: true, Detail: fmt.Sprintf(format, arguments...)}
}

// CheckStore checks each permission, the write conditions, listings, the lifecycle rules
// and the local clock, with temporary objects under probes/.
func CheckStore(ctx context.Context, store objectstore.Store) []Check {
	key := "probes/" + rand.Text()
	startTime := time.Now()
	write := timeCheck("store write", func() error {
		_, err := store.Put(ctx, key, []byte(key), objectstore.PutOptions{})
		return err
	})
	if !write.OK {
		return []Check{write}
	}
	endTime := time.Now()
	info, err := store.Head(ctx, key)
	if err == nil {
		err = CompareClock("the store", info.LastModified, startTime, endTime)
	}
	var bucketChecks []Check
	if bucket, ok := store.(bucketStore); ok {
		bucketChecks = append(bucketChecks, checkLifecycle(ctx, bucket, key), checkEncryption(ctx, bucket, key))
	}
	return append([]Check{
		write,
		timeCheck("store read", func() error {
			_, err := objectstore.GetVerified(ctx, store, chain.NewObjectRef(key, []byte(key)))
			return err
		}),
		timeCheck("store list", func() error {
			for _, err := range store.List(ctx, key, "") {
				return err
			}
			return nil
		}),
		timeCheck("store delete", func() error { return deletion.DeleteDisposable(ctx, store, key) }),
		NewCheck("store conditions", objectstore.CheckConditions(ctx, store), "If-None-Match and If-Match are enforced"),
		NewCheck("store listing", objectstore.CheckListing(ctx, store), "sorted, and StartAfter is applied"),
		checkChecksums(ctx, store),
		NewCheck("store clock", err, "within %s of this machine's", maxClockOffset),
	}, bucketChecks...)
}

func checkChecksums(ctx context.Context, store objectstore.Store) Check {
	const name = "store checksums"
	isValidated, err := store.CheckChecksums(ctx)
	if !isValidated {
		return NewCheck(name, err, "a wrong checksum is not refused, so every upload is read back")
	}
	return NewCheck(name, nil, "a wrong checksum is refused")
}

func timeCheck(name string, action func() error) Check {
	startTime := time.Now()
	err := action()
	return NewCheck(name, err, "permitted, %s", time.Since(startTime).Round(100*time.Microsecond))
}

// CompareClock checks remoteTime, which the clock of owner showed between two readings of the local clock.
func CompareClock(owner string, remoteTime, startTime, endTime time.Time) error {
	if offset := max(startTime.Sub(remoteTime), remoteTime.Sub(endTime)); offset > maxClockOffset {
		return fmt.Errorf("the clock of %s differs from this machine's by %s; a node uses the time that most machines support", owner, offset.Round(time.Second))
	}
	return nil
}

// CheckDisk checks that data_dir, or its nearest existing ancestor, is writable and has free space.
func CheckDisk(settings config.Config) Check {
	directory := settings.DataDir
	for {
		if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) || directory == filepath.Dir(directory) {
			break
		}
		directory = filepath.Dir(directory)
	}
	freeBytes, err := vfs.OS.ReadFreeBytes(directory)
	free := humanize.IBytes(uint64(freeBytes))
	if err == nil && freeBytes <= settings.MinFreeDiskBytes {
		err = fmt.Errorf("%s has %s free, which is not above min_free_disk_bytes", directory, free)
	}
	syncDuration, syncError := measureSync(directory)
	return NewCheck("disk", errors.Join(err, syncError), "%s free in %s, fsync %s", free, directory, syncDuration.Round(10*time.Microsecond))
}

func measureSync(directory string) (time.Duration, error) {
	file, err := os.CreateTemp(directory, "doctor-")
	if err != nil {
		return 0, err
	}
	_, writeError := file.Write(make([]byte, 4096))
	startTime := time.Now()
	syncError := file.Sync()
	return time.Since(startTime), errors.Join(writeError, syncError, file.Close(), os.Remove(file.Name()))
}

// CheckCertificate checks that the node's certificate covers advertise_url, is one that a node with
// the same tls_ca_file accepts, and does not expire soon.
func CheckCertificate(settings config.Config) Check {
	server, err := settings.LoadServerTLS()
	if server == nil {
		return NewCheck("certificate", err, "none; the node serves plaintext")
	}
	certificate := server.Certificates[0].Leaf
	advertised, err := url.Parse(settings.AdvertiseURL)
	if err == nil {
		err = certificate.VerifyHostname(advertised.Hostname())
	}
	expiry := certificate.NotAfter.Format(time.RFC3339)
	if time.Until(certificate.NotAfter) < minCertificateLifetime {
		err = errors.Join(err, fmt.Errorf("the certificate is valid only until %s", expiry))
	}
	peer, peerError := settings.LoadPeerTLS()
	if peerError == nil {
		peerError = verifyChain(server.Certificates[0], peer.RootCAs)
	}
	return NewCheck("certificate", errors.Join(err, peerError), "valid until %s", expiry)
}

func verifyChain(presented tls.Certificate, roots *x509.CertPool) error {
	intermediates := x509.NewCertPool()
	for _, encoded := range presented.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return fmt.Errorf("parse tls_cert_file: %w", err)
		}
		intermediates.AddCert(intermediate)
	}
	if _, err := presented.Leaf.Verify(x509.VerifyOptions{Roots: roots, Intermediates: intermediates}); err != nil {
		return fmt.Errorf("other nodes would reject tls_cert_file, which must lead to tls_ca_file or a system root: %w", err)
	}
	return nil
}
