// Command generate writes the overlay of package toolchain to a directory.
package main

import (
	"context"
	"log"
	"os"

	"bilberry.dev/bilberry/internal/tools/simulation/replay/toolchain"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: generate OUTPUT_DIRECTORY")
	}
	files, err := toolchain.BuildOverlay(context.Background())
	if err == nil {
		_, err = files.Write(os.Args[1])
	}
	if err != nil {
		log.Fatal(err)
	}
}
